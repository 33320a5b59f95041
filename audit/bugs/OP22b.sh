#!/bin/bash
# marks: strict; needs: root
# A key is revoked after the backups. The servers are restored, and the administrator's profile too, unless --control.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; enrol thief
una project create p > /dev/null && una share p thief --right write > /dev/null || unsure project
sleep 2; back_up; cp -a admin admin.backup; keel admin revoke thief --yes > /dev/null || unsure revoking; sleep 2
restore; [ $control ] || { rm -r admin; mv admin.backup admin; }
keel admin recover --yes > recover.txt 2>&1 || { tail recover.txt; unsure "the recovery failed"; }
una accept-loss > /dev/null; echo "new results" | una cp - keel://p/new || unsure saving
as thief cat keel://p/new; code=$?
[ $code = 6 ] && { echo "RIGHT: the revoked key has no right"; exit 0; }
[ $code = 0 ] || unsure "cat exits with $code"
echo "BUG: the revoked key reads new work"; exit 1
