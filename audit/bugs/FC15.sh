#!/bin/bash
# marks: timing
# Under a watch, a subfolder of 20 files is renamed, and later one file is removed. With --control nothing is renamed.
source "$KEEL_REPO/audit/bugs/demo.sh" || exit 2
trap 'kill -9 $(jobs -p) 2> /dev/null' EXIT
mkdir -p a/run; for n in $(seq 20); do echo "$n" > "a/run/$n"; done
keel sync --watch --delete a keel://demo/d > said 2>&1 &
caught_up() { for _ in $(seq 40); do keel diff a keel://demo/d > differs && [ ! -s differs ] && return; sleep 0.5; done; false; }
must caught_up; sleep 3
[ "$CONTROL" ] || { mkdir a/old; mv a/run/* a/old; }
must caught_up; sleep 3; rm a/*/1
caught_up && say 0 "the one delete is made"
grep -m1 'held back' said | sed 's/^/> /'; grep -q 'held back' said && say 1 "the delete of 1 file in 20 is held back for good"
