#!/bin/bash
# marks: timing; needs: curl faketime
# One member's clock is 8 s behind, so it votes for nothing. `keel status` says "all is well" and "1 of 1" faults to spare, and its
# /health says ok. The operator restarts the next server, as operations.md allows, and every ring stops. Needs `faketime`.
# Control: give "control", and the clock is right. Exits 1 if the status was well and one restart stops the saves.

. "$(dirname "$0")/operator.sh"

command -v faketime >/dev/null || unsure "this needs faketime"
sites="a b c d"; found {a,b,c,d}-1; enrol una; una project create p >/dev/null || unsure "the project"
stop d-1; offset=${2:--8s}; [ "$1" = control ] && offset=+0s
LD_PRELOAD=$(faketime -f +0s printenv LD_PRELOAD) FAKETIME=$offset FAKETIME_DONT_FAKE_MONOTONIC=1 keel serve $top/d-1 2>>d-1.log & pid[d-1]=$!
sleep 30; for n in $(seq 8); do echo $n | una cp - keel://p/f; done | sed 's/.*signed/signed/' | sort | uniq -c
status > status.out; code=$?; sed '/^SITE/,$d' status.out; echo "status exited with $code; d-1's /health: $(curl -s $ip:8404/health)"
[ $code = 0 ] || exit 0
echo "--- c-1 stops"; stop c-1; echo x | una --timeout 20 cp - keel://p/f 2>&1 | cut -c1-80; [ ${PIPESTATUS[1]} = 0 ] && exit 0
echo "BUG: the fault that status said could be spared stopped the ring"; exit 1
