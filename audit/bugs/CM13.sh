#!/bin/bash
# marks: strict; needs: root
exec < /dev/null
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/verdict.sh" || exit 2
found; start $SERVERS; sleep 2; login a
must keel project create demo > /dev/null; must keel project set demo --quota 1MB > /dev/null
mkdir run; $trigger && must mkfifo run/pipe
echo small > run/small; keel sync run keel://demo/run; echo "every file is saved, and sync exits with $?"
head -c 2000000 /dev/urandom > run/result
keel sync run keel://demo/run; code=$?
keel stat keel://demo/run/result > /dev/null 2>&1; [ $? = 3 ] || say 2 "cannot tell: the file was saved"
[ $code = 6 ] && say 0 "sync exits with 6"
[ $code = 1 ] && say 1 "a file was refused, and sync exits with 1 as before"
say 2 "cannot tell: sync exits with $code"
