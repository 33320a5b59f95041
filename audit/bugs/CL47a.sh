#!/bin/bash
# marks: timing; needs: root /dev/fuse
# Bob holds a lock while Una syncs the whole bucket through S3. With --control that deletes nothing.
# shellcheck disable=SC1091
source "$KEEL_REPO/audit/bugs/two_sites.sh" || exit 2
judge <<'P'
import fcntl
from two_sites import CONTROL, mount, sh, verdict
def ok(command):
    code, out = sh(command); assert code == 0, (command, out)
ok("mkdir paper; echo 1 > paper/a; keel cp paper/a keel://lab/a"); mount("A"); mount("B", "bob")
held = open("B/a"); fcntl.flock(held, fcntl.LOCK_EX)
ok("keel run -- aws s3 sync --size-only paper s3://lab" + ("" if CONTROL else " --delete"))
verdict(sh("flock -n A/a true")[0] == 0)
P
