#!/bin/bash
# marks: timing; needs: root
exec < /dev/null
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/verdict.sh" || exit 2
found; start $SERVERS; sleep 2; login a
must keel project create demo > /dev/null
mkdir scope; echo other > scope/other
# A program keeps one file open, and adds a line now and then.
( exec 3> scope/run.tmp; for i in $(seq 300); do echo "line $i" >&3; sleep 0.05; done ) & writer=$!
sleep 0.5
for _ in 1 2 3 4 5; do keel sync scope keel://demo/scope && break; done
must keel stat keel://demo/scope/run.tmp > /dev/null
keel sync --watch --delete --every 1h scope keel://demo/scope > watch.log 2>&1 & mine=($! ${writer:+"$writer"})
for _ in $(seq 100); do grep -q watching watch.log && break; sleep 0.1; done
$trigger || { kill $writer; wait $writer; sleep 0.2; }
mkdir scope/done; mv scope/run.tmp scope/done/run.csv
sleep 10; cat watch.log
keel stat keel://demo/scope/run.tmp > /dev/null; old=$?
keel stat keel://demo/scope/done/run.csv > /dev/null; new=$?
[ $old = 3 ] && [ $new = 3 ] && say 1 "ten seconds after the move, Keel has the file under neither name"
[ $old = 0 ] || [ $new = 0 ] && say 0 "Keel has the file under one of its names"
say 2 "cannot tell: stat exits with $old and $new"
