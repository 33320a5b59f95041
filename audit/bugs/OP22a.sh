#!/bin/bash
# marks: strict; needs: root
# A manager is dismissed after the backups, which are then restored. With --control she is dismissed before them.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol li; keel admin group lab --manager li --invitations 5 --yes > /dev/null || unsure group
dismiss() { keel admin group lab --dismiss li --yes > /dev/null || unsure dismissing; sleep 2; }
if [ $control ]; then dismiss; back_up; else sleep 2; back_up; dismiss; fi
restore; keel admin recover --yes > recover.txt 2>&1 || { tail recover.txt; unsure "the recovery failed"; }
as li accept-loss > /dev/null 2>&1; as li group invite lab friend; code=$?
[ $code = 6 ] && { echo "RIGHT: she has no powers"; exit 0; }
[ $code = 0 ] || unsure "her invitation exits with $code"
echo "BUG: the dismissed manager invites people again"; exit 1
