#!/bin/bash
# marks: timing
# A watched file that is always being rewritten is moved twice. With --control it is moved once.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
trap 'kill -9 $(jobs -p) 2> /dev/null' EXIT
mkdir a; head -c 8M /dev/urandom > a/first
keel sync --watch --every 3 --delete a keel://demo/d > said 2>&1 &
for _ in $(seq 200); do grep -q watching said && keel stat keel://demo/d/first && break; sleep 0.2; done
must keel stat keel://demo/d/first
python3 -c 'import os, time
while True: os.pwrite(0, os.urandom(16), 0); time.sleep(0.0002)' <> a/first &
sleep 1; mv a/first a/second; sleep 6
[ "$CONTROL" ] || mv a/second a/third
sleep 30; sed 's/^/> /' said
keel ls -r keel://demo > names || say 2 "cannot tell: no listing"
grep -qE 'first|second|third' names && say 0 "Keel has the file under some name"
say 1 "Keel has the file under none of its three names"
