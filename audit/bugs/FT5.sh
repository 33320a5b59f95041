#!/bin/bash
# marks: timing; needs: root /dev/fuse
# Two sites take turns, with Git and under flock. With --control one site takes all turns.
# shellcheck disable=SC1091
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
from two_sites import CONTROL, mount, sh, verdict
def ok(command, who="user"):
    code, out = sh(command, who); assert code == 0, (command, out); return out
mount("A"); mount("B", "bob"); other = "A" if CONTROL else "B"
ok("git init -q A/g; : > A/lock; sync A; sleep 2")
for at in ["A", other] * 2:
    ok(f"cd {at}/g && echo x >> f && git add f && git -c user.name=a -c user.email=a@b commit -qm {at} && sync . && sleep 2")
ok(f"for m in A {other}; do (for i in 1 2 3; do exec 9> $m/lock; flock 9; echo $m$i > $m/owner; exec 9>&-; sleep 1.5; done) & done; wait")
code = sh("keel unmount A")[0]; sh("keel unmount B", "bob")
copies = [name for name in ok("keel ls -r keel://lab").split() if ".conflict-" in name]
print("unmount:", code, copies); verdict(copies)
P
