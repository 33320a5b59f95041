#!/bin/bash
# marks: timing; needs: root $KEEL_EARLIER
# A read at a time whose save a recovery under 0.1.0 dropped. With --control this release recovers.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
now=$PATH; [ $control ] || PATH=$KEEL_EARLIER:$PATH; status() { keel status; }
found $old; enrol una; enrol bo; una project create p > /dev/null && una share p bo --right read > /dev/null || unsure project
spares a-2 b-2 c-2; echo old | una cp - keel://p/x || unsure saving; sleep 2
stop d-1; echo new | una cp - keel://p/x || unsure saving; sleep 1; time=$(date -u +%FT%TZ); sleep 2
recover; keel admin remove --lost $lost --yes > /dev/null
stop d-1 a-2 b-2 c-2; PATH=$now; start d-1 a-2 b-2 c-2; well; sleep 10
as bo cat keel://p/x > /dev/null || unsure reading
[ "$(as bo cat keel://p@$time/x)" != old ] && { echo "RIGHT: the read does not give the older version"; exit 0; }
echo "BUG: the read gives a version that had been replaced by then"; exit 1
