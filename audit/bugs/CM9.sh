#!/bin/bash
# marks: timing; needs: root
exec < /dev/null
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/verdict.sh" || exit 2
found; start $SERVERS; sleep 2; login a
bob() { KEEL_HOME=$T/bob keel "$@"; }
must admin invite bob --yes > /dev/null; must bob login bob.invite > /dev/null
must keel project create demo > /dev/null; must keel share demo bob --right write
mkdir run; echo good > run/table; must keel sync run keel://demo/run
# Una spoils the table, and adds a file that should not be shared, and a large one.
echo spoilt > run/table; echo names > run/patients; truncate -s 3G run/zz-large
keel sync run keel://demo/run & mine=($!)
for _ in $(seq 500); do
  bob stat keel://demo/run/patients > /dev/null 2>&1 && [ "$(bob cat keel://demo/run/table)" = spoilt ] && break
done
$trigger && kill -9 ${mine[0]}
wait ${mine[0]}; first=$?; mine=(); rm run/zz-large
$trigger && [ $first = 0 ] && say 2 "cannot tell: the sync had ended before the kill"
# Bob puts both right.
must bob restore --version 1 keel://demo/run/table; must bob rm keel://demo/run/patients
keel sync run keel://demo/run; code=$?
table=$(bob cat keel://demo/run/table); bob stat keel://demo/run/patients > /dev/null 2>&1; found=$?
[ "$table" = good ] && [ $found = 3 ] && say 0 "Bob's restore and delete both stand (sync exits with $code)"
[ "$table" = spoilt ] || [ $found = 0 ] && say 1 "sync exits with $code, and has undone Bob's work: the table is $table, and stat of the deleted file exits with $found"
say 2 "cannot tell: the table is '$table', and stat exits with $found"
