#!/bin/bash
# marks: timing; needs: root
exec < /dev/null
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
source "$KEEL_REPO/audit/bugs/verdict.sh" || exit 2
found; start $SERVERS; sleep 2; login a
must keel project create demo > /dev/null
mkdir many; for i in $(seq 6000); do echo $i > many/$i; done
keel --json cp -r many keel://demo/many > out 2> err & mine=($!)
for _ in $(seq 1000); do keel stat keel://demo/many/1 > /dev/null 2>&1 && break; done
$trigger && kill -STOP ${PID[c-1]} ${PID[d-1]}
began=$SECONDS; wait ${mine[0]}; code=$? mine=(); took=$((SECONDS - began))
kill -CONT ${PID[c-1]} ${PID[d-1]}; sleep 10
$trigger && [ $code != 5 ] && say 2 "cannot tell: cp exits with $code"
names() { grep -oh 'keel://demo/many/[0-9][0-9]*' "$@" | sort -u; }
must keel --json ls -r keel://demo/many/ > listed
echo "cp exits with $code after $took s: $(names out | wc -l) saved, $(names err | wc -l) in errors; Keel has $(names listed | wc -l)"
unnamed=$(comm -23 <(names listed) <(names out err) | wc -l)
[ $unnamed = 0 ] && say 0 "each file in Keel was reported as saved or as unknown"
say 1 "$unnamed files were saved that no result and no error names"
