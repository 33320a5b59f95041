#!/bin/bash
# marks: timing
# A watched file becomes a folder while an unrelated log is open. With --control there is no log.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
trap 'kill -9 $(jobs -p) 2> /dev/null' EXIT
mkdir a; for n in 1 2 3 out; do echo $n > a/$n; done
must keel sync a keel://demo/d
keel sync --watch --every 1h --delete a keel://demo/d > said 2>&1 &
for _ in $(seq 200); do grep -q watching said && keel stat keel://demo/d/out && break; sleep 0.2; done
must keel stat keel://demo/d/out
[ "$CONTROL" ] || { while sleep 0.2; do echo line; done >> a/log & }
sleep 2; rm a/out; mkdir a/out; echo 1 > a/out/part; sleep 25
keel cp -r keel://demo/d back > got 2>&1 && say 0 "the folder can be downloaded"
sed 's/^/> /' got; keel stat keel://demo/d/out && keel stat keel://demo/d/out/part && say 1 "the watch has left a file and a folder of one name"
