#!/bin/bash
# marks: timing; needs: root
exec < /dev/null
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/verdict.sh" || exit 2
found; start $SERVERS; sleep 2; login a
must keel project create demo > /dev/null; must keel project create archive > /dev/null
mkdir run; for i in $(seq 3000); do echo $i > run/$i; done; must keel cp -r run keel://demo/run
$trigger && careful=--if-absent
keel mv -r $careful keel://demo/run keel://archive/run & mine=($!)
for _ in $(seq 1000); do keel stat keel://archive/run/1100 > /dev/null 2>&1 && break; done
kill -9 ${mine[0]}; wait ${mine[0]} 2> /dev/null; mine=(); sleep 3
names() { keel --json ls -r keel://$1/run/ | grep -o '/run/[0-9][0-9]*' | sort -u; }
both=$(comm -12 <(names demo) <(names archive) | wc -l); echo "$both files have both names"
[ $both = 0 ] && say 2 "cannot tell: the kill left no file with both names"
keel mv -r $careful keel://demo/run keel://archive/run; code=$?
[ $code = 0 ] && say 0 "the second run finishes the move"
[ $code = 4 ] && say 1 "the second run takes the first one's copies for conflicts, and moves nothing"
say 2 "cannot tell: mv exits with $code"
