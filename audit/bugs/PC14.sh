#!/bin/bash
# marks: timing; needs: root
# Sixteen administrators rotate 25 times, and then replace a dead server. With --control they rotate 15 times.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
must() { "$@" > must.log 2>&1 || { cat must.log; unsure "$*"; }; }
sites="a b c d e"; found a-1 b-1 c-1 d-1 e-1
keys=$(keel admin keygen); files=
for n in $(seq 15); do keys="$keys $(KEEL_HOME=$top/k$n keel admin keygen)"; files="$files --key k$n/user.key"; done
rotate() { keel admin rotate --yes --threshold 16 $keys $files > rotate.log 2>&1; }
code=0; for turn in $(seq $((control ? 15 : 25))); do rotate || { sleep 3; rotate; } || { code=$?; break; }; done
echo "rotation $turn exited with $code: $(tail -n 1 rotate.log)"; [ $code = 5 ] && unsure "a ring did not answer"
status | grep '^!'; stop c-1
timeout 90 keel admin replace c-1 --yes $files > replace.log 2>&1; replaced=$?; tail -n 2 replace.log
[ $replaced = 0 ] && { echo "RIGHT: the dead server was replaced after $turn rotations"; exit 0; }
[ $code != 0 ] || unsure "replace exited with $replaced"
echo "BUG: rotation $turn is refused half way, and then replace exits with $replaced"; exit 1
