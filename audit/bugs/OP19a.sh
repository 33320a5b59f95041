#!/bin/bash
# marks: timing
# Three servers that a recovery gave up come back, while the new ones are off. With --control only two do.
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; enrol bo; una project create p > /dev/null && una share p bo --right read > /dev/null || unsure project
new="a-2 b-2 c-2"; spares $new; stop d-1; recover; stop d-1 $new
[ "$1" = --control ] && back="a-1 b-1" || back=$lost
start $back; sleep 15
echo precious | una cp - keel://p/f --timeout 20s || { echo "RIGHT: the old servers confirm nothing"; exit 0; }
start d-1 $new; sleep 20; as bo cat keel://p/f; code=$?
[ $code = 0 ] && { echo "RIGHT: the save stands"; exit 0; }
[ $code = 3 ] || unsure "cat exits with $code"
echo "BUG: a save that was confirmed after the recovery is not in the project"; exit 1
