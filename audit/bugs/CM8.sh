#!/bin/bash
# marks: strict; needs: root
exec < /dev/null
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/verdict.sh" || exit 2
found; start $SERVERS; sleep 2; login a
must keel project create demo > /dev/null
echo one | must keel cp - keel://demo/keep
mkdir disk set; echo new > set/a; echo mine > mine
must mount -t tmpfs -o size=1m tmpfs disk
must cp -a user disk/profile
$trigger && dd if=/dev/zero of=disk/fill bs=4k 2> /dev/null
full() { KEEL_HOME=$T/disk/profile keel "$@"; }
wrong=()
full cp --if-absent mine keel://demo/claim 2> err; code=$?; cat err
[ $code != 0 ] && [ $code != 5 ] && ! grep -q saved err && keel stat keel://demo/claim > /dev/null && wrong+=("cp --if-absent ($code)")
full rm keel://demo/keep 2> err; code=$?; cat err
keel stat keel://demo/keep > /dev/null 2>&1
[ $? = 3 ] && [ $code != 0 ] && [ $code != 5 ] && ! grep -q deleted err && wrong+=("rm ($code)")
full publish set keel://demo/set 2> err; code=$?; cat err
[ $code != 0 ] && [ $code != 5 ] && ! grep -q published err && keel stat keel://demo/set/a > /dev/null && wrong+=("publish ($code)")
[ ${#wrong[@]} = 0 ] && say 0 "no command that failed had changed anything"
say 1 "these reported only a failure, and had applied: ${wrong[*]}"
