#!/bin/bash
# marks: timing
# A file that is always being rewritten is moved under a watch. With --control nothing rewrites it.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
mkdir data; echo other > data/other; head -c 30000000 /dev/urandom > data/before
must keel sync data keel://demo/data
keel sync --watch --delete --every 1s data keel://demo/data > watch.log 2>&1 & watch=$!
for _ in $(seq 300); do grep -q watching watch.log && break; sleep 0.1; done
writer=; if $trigger; then python3 -c 'import os
while True: os.pwrite(0, os.urandom(16), 0); os.pwrite(0, os.urandom(16), 29000000)' <> data/before & writer=$!; fi
sleep 2; mv data/before data/after; sleep 25
keel ls -r keel://demo/data > names; code=$?; kill -9 $watch $writer; cat watch.log names
[ $code = 0 ] || exit
grep -qE 'before|after' names && say 0 "Keel has the file under one of its names"
say 1 "25 s after the move, Keel has the file under neither name"
