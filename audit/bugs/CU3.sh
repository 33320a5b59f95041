#!/bin/bash
# marks: timing slow
# One large file's bytes are lost on all members. An owner then erases 40 old versions of another file. --control loses nothing.
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" && source "$KEEL_REPO/audit/bugs/verdict.sh" || exit 2
put() { must keel cp s "keel://p/$1" > /dev/null; }
found; start $SERVERS; sleep 2; login a; must keel project create p > /dev/null 2>&1
for _ in $(seq 40); do { echo SECRET-MARKER; head -c 60000 /dev/urandom; } > s; put secret; done; echo harmless > s; put secret
{ echo LARGE-MARKER; head -c 8000000 /dev/urandom; } > s; put large
sleep 12; stop $SERVERS
! $trigger || grep -l LARGE-MARKER ./?-1/data/packs/* | xargs rm
start $SERVERS; sleep 8
for n in $(seq 40); do must keel rm --erase-version "$n" keel://p/secret --yes > /dev/null 2>&1; done
for round in $(seq 7); do
  sleep 10; echo "$round" > s; put tick
  grep -l SECRET-MARKER ./?-1/data/packs/* > where || say 0 "right: the erased bytes left every pack within $((round * 10)) s"
done
cat where; say 1 "BUG: 70 s after the erasure, the bytes are still in these packs"
