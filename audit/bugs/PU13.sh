#!/bin/bash
# marks: strict; needs: root /dev/fuse
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
from two_sites import CONTROL, mount, sh, verdict
# A named pipe is made in a mount, and a tree with a hard link is unpacked there. The control uses a local folder.
mount("A"); sh("mkdir tree plain; echo x > tree/a; ln tree/a tree/b; tar cf tree.tar tree")
to = "plain" if CONTROL else "A"
got = [sh(f"mkfifo {to}/pipe"), sh(f"tar xf tree.tar -C {to} && cmp {to}/tree/a {to}/tree/b")]
print(got); verdict(any(it[0] for it in got))
P
