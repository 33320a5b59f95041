#!/bin/bash
# marks: timing; needs: root /dev/fuse
# One site makes a folder with a file in it, and another makes a file of the folder's name. The control gives them different names.
[ "$1" = --control ] && export CONTROL=1 || export CONTROL=
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
cannot() { echo "cannot tell: $*"; exit 2; }
bob() { KEEL_HOME=$T/bob keel "$@"; }
# Runs Python from standard input. Its exit code 11 means that the bug showed.
judge() { timeout 120 python3 -; case $? in 0) exit 0;; 11) exit 1;; *) cannot "the check failed";; esac; }
found; start $SERVERS; sleep 3; login a
{ admin invite bob --yes && bob login bob.invite --site b && keel project create lab && keel share lab bob --right write; } > setup.log 2>&1 || cannot "$(tail -3 setup.log)"
{ keel mount -b keel://lab A && bob mount -b keel://lab B; } 2>> setup.log || cannot "no mount"
mkdir A/out; echo results > A/out/r.csv; echo log > B/out${CONTROL:+2} || cannot "no write"
sync A B; synced=$?; sleep 2
cat A/out/r.csv > /dev/null; read=$?
keel unmount A; one=$?; bob unmount B; two=$?
echo "sync exited with $synced, cat of the synced file with $read, and the unmounts with $one and $two"
[ $read = 0 ] || [ $synced$one$two != 000 ] || exit 1
