#!/bin/bash
# marks: strict; needs: root strace /dev/fuse
# Each flock fails, as on a file system without locks. With --control it works. It needs strace and FUSE.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
must() { "$@" > must.log 2>&1 || { cat must.log; unsure "$*"; }; }
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una; must una project create reef; echo 42 > a; must una cp a keel://reef/a
export KEEL_HOME=$top/una; [ "$control" ] || fault="-e inject=flock:error=ENOLCK"
traced() { strace -f -o /dev/null -e trace=flock $fault "$@"; }
must traced keel sync keel://reef copy
traced keel mount keel://reef mounted > mount.log 2>&1 & mount=$!
for _ in $(seq 100); do [ -e mounted/a ] || ! kill -0 $mount 2> /dev/null && break; sleep 0.2; done
[ -e mounted/a ] && { umount -l mounted; echo "RIGHT: the mount shows the project"; exit 0; }
grep -q 'No locks available' mount.log || { cat mount.log; unsure "the mount"; }
echo "BUG: sync works, and the mount ends with: $(tail -n 1 mount.log)"; exit 1
