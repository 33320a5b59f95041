#!/bin/bash
# marks: timing; needs: root /dev/fuse
# Una reads, Bob saves, Una renames the folder and saves. With --control she does not rename it.
# shellcheck disable=SC1091
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
from two_sites import CONTROL, mount, sh, verdict
def ok(command, who="user"):
    code, out = sh(command, who); assert code == 0, (command, out); return out
mount("A"); to = "draft" if CONTROL else "final"
ok("mkdir A/draft; echo first > A/draft/f; sync A; cat A/draft/f")
ok("echo theirs | keel cp - keel://lab/draft/f; sleep 3", "bob")
CONTROL or ok("mv A/draft A/final")
ok(f"echo mine > A/{to}/f"); code = sh("keel unmount A")[0]
got = ok("keel cp -r keel://lab out > /dev/null && grep -r . out"); print("unmount:", code, got); verdict("theirs" not in got)
P
