#!/bin/bash
# marks: strict
# With no quorum, `--newest` is denied by an old state. With --control that state lets the user read.
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; enrol bo; una project create p > /dev/null && echo x | una cp - keel://p/x || unsure project
una share p bo --right read > /dev/null && as bo cat keel://p/x || unsure sharing
[ "$1" = --control ] || una unshare p bo > /dev/null || unsure unsharing
sleep 3; stop b-1 c-1 d-1; sleep 3
as bo cat --newest keel://p/x 2> error; code=$?; cat error
grep -q 'no quorum answered.* old' error && { echo "RIGHT: the answer has its age"; exit 0; }
[ $code = 6 ] || unsure "cat exits with $code"
echo "BUG: an old state's denial is given as if it were fresh"; exit 1
