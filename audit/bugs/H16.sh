#!/bin/bash
# marks: timing slow; needs: faketime
# The servers' clocks are 40 days ahead for ten seconds, as under one bad time server, and are then put right. No ring ever saves
# again until those days have passed, `recover` cannot help, and the old versions are gone. Needs `faketime`.
# Control: give "control", and the clocks stay right. Exits 1 if saves do not resume.

. "$(dirname "$0")/operator.sh"

command -v faketime >/dev/null || unsure "this needs faketime"
echo +0s > clock; library=$(faketime -f +0s printenv LD_PRELOAD)
start() { for n; do LD_PRELOAD=$library FAKETIME_TIMESTAMP_FILE=$top/clock FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1 keel serve "$top/$n" 2>>$n.log & pid[$n]=$!; done; }
sites="a b c d"; found {a,b,c,d}-1; enrol una
una project create p >/dev/null && echo zero | una cp - keel://p/f && echo one | una cp - keel://p/f || unsure "the first save"
[ "$1" = control ] || echo +40d > clock; sleep 10; echo +0s > clock; sleep 30
echo "--- the clocks have been right for 30 s"; keel doctor | cut -c1-70; status | sed '/^SITE/,$d'
una cat --version 1 keel://p/f 2>&1 | cut -c1-200
echo two | una --timeout 15 cp - keel://p/f 2>&1 | cut -c1-200; [ ${PIPESTATUS[1]} = 0 ] && exit 0
echo "--- restart, and recover"; stop {a,b,c,d}-1; start {a,b,c,d}-1; sleep 5; timeout 40 keel admin recover --yes >/dev/null 2>&1; echo "recover: $? (124 if it had not ended in 40 s)"
echo two | una --timeout 15 cp - keel://p/f 2>&1 | cut -c1-200; [ ${PIPESTATUS[1]} = 0 ] && exit 0
echo "BUG: four honest servers with right clocks save nothing"; exit 1
