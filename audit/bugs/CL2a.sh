#!/bin/bash
# marks: timing; needs: root
control=$([ "$1" = --control ] && echo yes)
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $lost d-1; enrol una; enrol bo; enrol cy; una project create p > /dev/null && una share p bo --right own > /dev/null || unsure project; spares a-2 b-2 c-2
echo draft | una cp - keel://p/table > /dev/null || unsure saving; sleep 2
[ $control ] || stop d-1    # The trigger: the survivor lacks the snapshot.
echo final | una cp - keel://p/table > /dev/null && una snapshot create keel://p paper-1 || unsure snapshot
[ "$(una cat keel://p@paper-1/table)" = final ] || unsure reading
[ $control ] && { sleep 3; stop d-1; }
recover; as bo share p cy > /dev/null || unsure sharing
echo other | as bo cp - keel://p/table > /dev/null || unsure saving
echo "snapshot ls: $(as bo snapshot ls keel://p)"; as bo snapshot create keel://p paper-1
got=$(as cy cat keel://p@paper-1/table) && [ "$got" != final ] && { echo "BUG: keel://p@paper-1/table gave 'final', and now gives a new reader '$got'"; exit 1; }
echo "RIGHT: those files or nothing"
