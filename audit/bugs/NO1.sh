#!/bin/bash
# marks: timing slow
# Three sites, each with a primary and a secondary, are given up. They are started again over a minute later, while the fourth site and the new servers are off.
# With --control their secondaries stay off.
# shellcheck disable=SC1091,SC2015,SC2034,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old a-s b-s c-s d-s; enrol una --site a; enrol bo --site d; una project create p > /dev/null && una share p bo --right read > /dev/null || unsure project
echo first | una cp - keel://p/first > /dev/null || unsure save
stop $lost a-s b-s c-s; stopped=$SECONDS
new="e-1 f-1 g-1"; sites="a b c d e f g"; prepare $new; spec "${!line[@]}" > cluster.toml
keel admin add cluster.toml --yes > add.txt 2>&1 || { cat add.txt; unsure adding; }; install_ $new; sleep 3
keel --site d admin recover --lost a,b,c --yes > recover.txt 2>&1 || { tail recover.txt; unsure "the recovery failed"; }
grep -i waiting recover.txt; keel accept-loss > /dev/null 2>&1; keel --site d admin confirm --yes > /dev/null 2>&1
stop d-1 d-s $new
while (( SECONDS - stopped < 75 )); do sleep 1; done
[ "$1" = --control ] && back=$lost || back="$lost a-s b-s c-s"
echo "Starting $back, $((SECONDS - stopped)) s after they were killed."; start $back; sleep 15
echo precious | una cp - keel://p/f --timeout 20s || { echo "RIGHT: the old servers confirm nothing"; exit 0; }
start d-1 d-s $new; sleep 20; as bo accept-loss >/dev/null 2>&1; as bo cat keel://p/first || unsure "no read"; as bo cat keel://p/f; code=$?
[ $code = 0 ] && { echo "RIGHT: the save stands"; exit 0; }
[ $code = 3 ] || unsure "cat exits with $code"
echo "BUG: a save that was confirmed after the recovery is not in the project"; exit 1
