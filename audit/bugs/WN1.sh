#!/bin/bash
# marks: timing; needs: root /dev/fuse
# An editor reads a file and closes it. A colleague saves, and then the editor does. With --control it keeps the file open.
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/mounts.sh" || exit 2
found; start $SERVERS; sleep 3; login a
keel project create lab > /dev/null && echo first | keel cp - keel://lab/notes || cannot "no project"
cp -a user colleague; mnt keel://lab A
[ "$(cat A/notes)" = first ] || cannot "no read"
[ "$1" != --control ] || exec 3<> A/notes
echo theirs | KEEL_HOME=$T/colleague keel cp - keel://lab/notes || cannot "no second save"; sleep 3
if [ "$1" = --control ]; then echo edited >&3; exec 3>&-; else echo edited > A/notes; fi
keel unmount A; code=$?; keel cp -r keel://lab out || cannot "no download"
grep -rq edited out || cannot "the edit was not saved"
grep -r theirs out && { echo "RIGHT: both saves are there"; exit 0; }
echo "BUG: a version that the mount never opened was replaced, and unmount exits with $code"; exit 1
