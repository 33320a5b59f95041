#!/bin/bash
# marks: timing; needs: root /dev/fuse
# A user loses her right while an append is pending. In the control she writes a new file.
[ "$1" = --control ] && export CONTROL=1 || export CONTROL=
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/mounts.sh" || exit 2
found; start $SERVERS; sleep 3; login a
bob() { KEEL_HOME=$T/bob keel "$@"; }
head -c 3000000 /dev/urandom > data
{ admin invite bob --yes && bob login bob.invite --site b && bob project create lab && bob share lab una --right write &&
  bob cp data keel://lab/data; } > setup.log 2>&1 || cannot "$(tail -3 setup.log)"
mnt keel://lab A
[ -n "$CONTROL" ] && exec 3> A/new || exec 3>> A/data
bob unshare lab una >> setup.log 2>&1 || cannot "no unshare"; sleep 1
ERRNO=$(python3 -c '
import errno, os
os.write(3, b"one more line\n")
try: os.fsync(3)
except OSError as error: print(errno.errorcode[error.errno])'); exec 3>&-
WHY=$(keel pending); timeout 60 keel unmount A; CODE=$?
bob cat keel://lab/data | cmp - data || cannot "the owner cannot read the file"
echo "the file is whole; fsync gave $ERRNO, unmount exited with $CODE, and keel pending said: $WHY"
[ "$ERRNO" = EACCES ] && [[ $WHY != *"are lost"* ]] && exit 0
[ "$ERRNO" = EIO ] || [[ $WHY = *"are lost"* ]] && exit 1; exit 2
