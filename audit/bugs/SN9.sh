#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
set -e
[ "$1" = --control ] || keel project set demo --keep-versions 1
mkdir good bad; for i in $(seq 4000); do echo "good $i" >good/"$i"; echo "bad $i" >bad/"$i"; done; echo junk >bad/junk
keel cp -r good keel://demo/d >/dev/null; sleep 1; then=$(date -u +%FT%T.%6NZ); sleep 1
keel cp -r bad keel://demo/d >/dev/null
keel restore --json -r --delete --at "$then" keel://demo/d >first & pid=$!
for _ in $(seq 6000); do [ -s first ] && break; sleep 0.005; done; kill -9 $pid; wait $pid || true
sleep 2; keel cat keel://demo/d/junk
for _ in 1 2; do code=0; keel restore -r --delete --at "$then" keel://demo/d >/dev/null 2>err || code=$?; done
grep -m 1 'left alone' err | sed 's/^/> /'; grep 'nothing is deleted' err | sed 's/^/> /'
differs=$(keel diff good keel://demo/d)
[ $code = 0 ] && [ -z "$differs" ] && say 0 running it again completed the restore
[ $code = 3 ]; say 1 "every further run exits with 3, and the folder still differs by: $differs"
