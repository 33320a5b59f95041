#!/bin/bash
# marks: timing; needs: root /dev/fuse
# A file is renamed in a mount, and the project is restored. With --control it is copied.
# shellcheck disable=SC1091
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
from two_sites import CONTROL, mount, sh, verdict
def ok(command, who="user"):
    code, out = sh(command, who); assert code == 0, (command, out); return out
mount("A"); ok(f"echo a > A/a; sync A; {'cp' if CONTROL else 'mv'} A/a A/b; sync A; rm A/b; sync A; keel restore -r keel://lab")
names = ok("keel ls -r keel://lab"); print(names); verdict(".keel-locks" in names)
P
