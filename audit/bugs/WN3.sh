#!/bin/bash
# marks: timing
# A cleaner deletes a watched folder's files, two at a time. With --control it deletes them at once.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
mkdir data; for i in $(seq 0 40); do echo $i > data/old-$i; done
must keel sync data keel://demo/data
keel sync --watch --delete data keel://demo/data > watch.log 2>&1 & watch=$!
for _ in $(seq 300); do grep -q watching watch.log && break; sleep 0.1; done
$trigger || kill -STOP $watch
for i in $(seq 1 2 36); do rm data/old-$i data/old-$((i + 1)); ! $trigger || sleep 2; done
kill -CONT $watch; sleep 5; kill $watch; wait $watch
must keel ls -r keel://demo/data > names; left=$(grep -c old- names)
[ $left -gt 20 ] && say 0 "most of the folder is still in Keel"
say 1 "the watch left $left of 41 files, with no --yes"
