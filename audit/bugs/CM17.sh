#!/bin/bash
# marks: timing; needs: root
exec < /dev/null
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/verdict.sh" || exit 2
found; start $SERVERS; sleep 2; login a
must keel project create demo > /dev/null; must keel project set demo --keep-versions 1 --yes > /dev/null
mkdir run; for i in $(seq 3000); do echo good > run/$i; done; must keel cp -r run/ keel://demo/
sleep 4; moment=$(date -u +%FT%TZ); sleep 4
for i in $(seq 3000); do echo spoilt > run/$i; done; echo junk > run/junk; must keel cp -r run/ keel://demo/
keel restore -r --delete --at $moment keel://demo/ & mine=($!)
for _ in $(seq 1000); do [ "$(keel cat keel://demo/1)" = good ] && break; done
$trigger && kill -9 ${mine[0]}
wait ${mine[0]} 2> /dev/null; code=$? mine=()
if $trigger; then
  [ $code = 0 ] && say 2 "cannot tell: the restore had ended before the kill"
  for _ in 1 2; do sleep 2; keel restore -r --delete --at $moment keel://demo/ 2> err; code=$?; head -3 err; done
fi
keel stat keel://demo/junk > /dev/null 2>&1; found=$?
[ $code = 0 ] && [ $found = 3 ] && say 0 "the restore is complete"
[ $code = 3 ] && [ $found = 0 ] && say 1 "each further run exits with 3, and never deletes the newer file"
say 2 "cannot tell: restore exits with $code, and stat with $found"
