# A site in the browser, and a program that installs anywhere

**Decided:** `keel web` renders its pages in the client, behind a token and a cookie that is confined to a secret path. The packages hold one binary, linked against glibc 2.17.
**Status:** holds.
**Code:** `crates/web/` (`guard.rs` has the security rules), `crates/http/`, `crates/xtask/src/dist/`.

Tried as a new user would try it, Keel needed a Rust compiler and a terminal, and its binary had 154 MB.

## Who verifies

| option | why not |
|---|---|
| a site on the servers | The browser would take a server's word, which is what Keel exists to avoid. |
| the verifier in the browser, as WebAssembly | A browser cannot open Keel's connections, and whoever served the verifier could change it. |
| a site served by the user's own client | Chosen. It is trusted exactly as the S3 gateway is, and the two share their listener. |

We weighed these on paper, and built only the last. The pages are rendered with `maud`, which escapes by default and is checked by the compiler. About 200 lines of
script do what HTML cannot: upload with progress, and swap in the live parts of the cluster's page. They fetch the same page that a reload would, so no second API needs guarding.

## A cookie on a shared machine

Researchers will run this on a login node, where other people can listen on other ports of `127.0.0.1`. Browsers keep script and storage apart by port, but not cookies. So with the usual cookie, one visit to a neighbour's
notebook hands the neighbour the session. `SameSite` does not help, because every port of a host is the same site.

| option | its flaw |
|---|---|
| the token in every address | It shows in each screenshot and each copied link. |
| the token in the page's storage, sent as a header | A link, an image and a download cannot send a header, so every page would need script, and files would need signed addresses. |
| a cookie whose `Path` is a secret prefix | Chosen. A neighbour who sees the address over a shoulder, and also lures the user to their port, gets the session. Neither is enough alone. |

The prefix is a hash of the token. At first the token lasted and the port was fixed, so that bookmarks would last, and only the cookie was new at each start. **That was wrong.** A new cookie means signing
in again, so the address that people bookmark is the one with the token. Opened while the site is down, it hands the token to whoever has taken the port, and the token works again at the next start. An open
cluster's page also sends that squatter the prefix every 2 s.

So over plain HTTP the token is now new at each start, and the prefix with it. The default port is any free one, because a squatter's page could install a service worker, which would see the next token at that
port. We reasoned that last attack out, and did not run it. Over HTTPS nobody else can answer, so a lab's tokens last. The price is that there are no bookmarks without HTTPS.

For the same reason a change needs `Sec-Fetch-Site: same-origin`, or an `Origin` that is the host. A test in Chromium attacks from another port, and is even told the prefix.

## Paths in addresses

A path in Keel may hold `..`. In an address's path a browser resolves that, even when it is escaped, so a link to a stored file could lead to any other page. Paths therefore go in the query.

## The cluster's page

It shows the judgement of `keel status`, which moved into `crates/admin/` for this, so the two cannot disagree. One monitor serves all viewers. For waits we first thought of the servers' histograms, but those are served on each
server's own loopback address, and are only that server's word. The page times its own requests instead.

**A wrong guess.** We expected the monitor's fresh reads to catch any lying cache at its site. The test with a lying cache passed once, and then waited 120 s in vain. A site's fresh readers of the catalog all go to the same
secondary, on purpose, and the liar was the other one. A client does draw its secondary at random for reads that may be stale, but only once. So the monitor now makes one such read a second with a new client. The test was not changed.

A ring that had stopped used to be surveyed every 250 ms for as long as the page was open: 27 surveys for each 10 s watch, in the simulator. The pause now grows to half the time waited, and a watch takes at most 12.

## What a second look found

| what was tried | what happened | now |
|---|---|---|
| the People page, with a path of 20,000 slashes | It answered with 202 MB, since it links to each folder on the path and asks no server about the path. | A path over 1,024 bytes is refused. |
| a cookie with `é`, as any program on another port may set | The library that parsed cookies dropped them all, so signing in failed until that cookie was deleted. | Cookies are compared as bytes. |
| an upload from a page that was shown before a colleague's save | It asked only whether to replace a file that "exists", and one yes covered a whole batch. | A file that is newer than the listing's certificate is skipped. |
| killing every server in the middle of a download | Chromium kept its unfinished file, as it should. | It has a test. |
| unpacking the tarball as `install.md` said | `~/.local/share` went from mode 700 to 755. | The command has `--no-overwrite-dir`. |

## The binary

| build, stripped | size | time to build, on a busy machine |
|---|---|---|
| thin LTO | 34.5 MB | 3 min |
| fat LTO, in one codegen unit | 26.8 MB | 8 min |

Only `cargo xtask dist` pays for that, through a profile of its own. We kept unwinding and the overflow checks, so that the packaged server behaves as the tested one does. We did not measure its speed against the release profile's.

A binary that is linked in the ordinary way needs the glibc of the machine that built it, and a login node's is often years older. Linking glibc statically would still load the host's modules for name lookups, which must match it. Linking with
musl would give up those modules, and change the C library under a server that was measured with glibc. So Zig's linker, which pip can install at a pinned version, links against glibc 2.17. `objdump -T` shows no newer symbol.
The wheel is packed from the same tree as the tarball, and not by maturin, so all three packages hold the same bytes.

## How the packages were tried

Each was installed in a new Debian 12 root with no network, and ran `keel demo`, a save, a read and `man`. The tarball and the wheel were installed by a user without root. The Debian package was also installed in a virtual
machine under systemd, where it ran one server of four and both gateways, through a reinstall, a restart and a purge. No machine with an older glibc was tried, and the container recipe was not run.

The virtual machine was emulated in software, and so very slow. With four processors its idle cluster kept changing leaders and answered nothing. With eight it worked, but each idle ring certified about six headers a second
in place of one. The same binary idles normally on real processors. We have not found out why slowness makes empty headers.

The package has since gained a changelog, and stops its units through `deb-systemd-invoke`, as `lintian` asked. That change was checked with `lintian`, on a package of the development binary, and not under systemd.
The maintainer's address is a placeholder.
