#!/bin/bash
# marks: strict; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; enrol thief
una project create p > /dev/null && una share p thief --right write > /dev/null || unsure project
revoke() { keel admin revoke thief --yes > /dev/null || unsure revoking; keel admin users | grep revoked; sleep 2; }
if [ $control ]; then revoke; back_up; else sleep 2; back_up; revoke; fi    # The trigger: the revocation is newer than the backups.
restore; keel admin recover --yes > recover.txt 2>&1 || { tail recover.txt; unsure "the recovery failed"; }
grep -m2 -E '^  (missing|at risk)' recover.txt
keel accept-loss > /dev/null; una accept-loss > /dev/null; status | head -1
echo "new results" | una cp - keel://p/new || unsure saving
as thief cat keel://p/new && as thief rm keel://p/new || { echo "RIGHT: the revoked key has no right"; exit 0; }
grep -qiE 'revo[kc]' recover.txt && { echo "RIGHT: recover said that revocations were lost"; exit 0; }
echo "BUG: a revoked key reads and deletes new work, and nothing said so"; exit 1
