# A release that anyone can repeat

**Chosen:** the packages are built with no profile, no clock and no folder of the builder's. **Code:** `xtask/src/dist/`.

Whoever builds what every server runs is trusted more than any f servers. So a second site must be able to build the same bytes.
No two training runs count the same, and so the packages give up [the guided build](a-guided-build.md). `cargo xtask tuned` still makes one.

## Next steps

1. Build one commit twice, in two folders, and compare the sums. Nobody has yet.
