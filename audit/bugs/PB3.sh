#!/bin/bash
# marks: strict; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
found; start $SERVERS; login a; keel project create demo > /dev/null || exit 2
mkdir -p work/data store; for i in 1 2 3 4 5 6 7 8; do echo $i > work/f$i; done
if [ -n "$control" ]; then mount -t tmpfs none work/data; else mount --bind store work/data; fi || exit 2
echo x > work/data/x; keel sync work keel://demo/work >/dev/null && umount work/data || exit 2
keel sync --delete work keel://demo/work
keel cat keel://demo/work/data/x > /dev/null
case $? in 0) echo "the file is still in Keel";; 3) echo "the missing mount's file was deleted"; exit 1;; *) exit 2;; esac
