# A release that anyone can repeat

**Chosen:** the packages are built with no profile, no clock and no folder of the builder's. **Code:** `xtask/src/dist/`.

Whoever builds what every server runs is trusted more than any f servers. So a second site must be able to build the same bytes.
No two training runs count the same, and so the packages give up [the guided build](a-guided-build.md). `cargo xtask tuned` still makes one.

## Two builds

A model built c03d40e0 in two clones on one machine. Their paths, umasks and time zones differed. They shared the toolchain and Cargo's sources.

- **The two binaries have the same sum,** c871bd80…. So have 329 of the 332 libraries. The other three differ only in the compiler's metadata: `arc-swap`, and two that are built on it.
- **Both builds then failed,** since the binary has 57.6 MB, and the limit was 42. That limit dates from the guided build, and no finished build of the packages had ever been held to it.
  The unguided release build of 569b872d has 50.5 MB, stripped. The limit is now 60 MB.
- Each clone then packed its own binary, with `--program`. The tarball (27.1 MB), the Debian package (18.5), the RPM (18.2) and the command's wheel (27.2) have the same sums in both.
- The tutorial passed from each of those four, unpacked outside the checkout. None was installed by its package manager, and pip only checked the wheel against Python 3.9.

A build took 51 minutes at the lowest priority on a busy machine. The last link took 35 of them, with about 13 minutes of one core and 4 GB.

## Next steps

1. Run `cargo xtask dist --try` to its end, twice. **The wheel with the Python library has not been built this way,** so its sums are unknown.
2. Build on a second machine, with another registry and home.
3. 48 MB of the binary are code. Nobody has looked at whose.
