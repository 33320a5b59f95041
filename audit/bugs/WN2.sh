#!/bin/bash
# marks: timing
# A watch holds back the deletes of a whole folder, sends new files, and ends. With --control there are no new files.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
count() { keel ls -r keel://demo/data | grep -c "$1"; }
mkdir data away; for i in $(seq 30); do echo $i > data/old-$i; done
must keel sync data keel://demo/data
keel sync --watch --delete data keel://demo/data > watch.log 2>&1 & watch=$!
for _ in $(seq 300); do grep -q watching watch.log && break; sleep 0.1; done
kill -STOP $watch; mv data/old-* away; echo x > data/x; kill -CONT $watch; sleep 8
if $trigger; then
  for i in $(seq 100); do echo "new file $i" > data/new-$i; done
  for _ in $(seq 60); do [ "$(count new-)" = 100 ] && break; sleep 1; done
fi
kill $watch; wait $watch; cat watch.log
[ "$(count old-)" = 30 ] || say 2 "cannot tell: the watch did not hold the deletes back"
keel sync --delete data keel://demo/data; code=$?; must keel ls -r keel://demo/data > left
[ "$(grep -c old- left)" = 30 ] && say 0 "the deletes are still held back"
say 1 "the next sync made the deletes that were held back, with no --yes, and exits with $code"
