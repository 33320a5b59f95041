#!/bin/bash
# marks: timing slow; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old a-s b-s c-s; enrol una; una project create p > /dev/null || unsure project
[ $control ] || una project set p --keep-versions 1 --yes > /dev/null || unsure setting    # The trigger.
echo THE-BACKED-UP-THESIS | una cp - keel://p/f || unsure saving; sleep 3; back_up; then=$(date -u +%FT%TZ); sleep 2
for v in second third; do echo $v | una cp - keel://p/f || unsure saving; done; sleep 5
restore; grep -rlq THE-BACKED-UP-THESIS [a-d]-1/data || unsure "the backups lack it"
keel admin recover --yes > recover.txt 2>&1 || { tail recover.txt; unsure "the recovery failed"; }
grep 'The bytes' recover.txt; una accept-loss > /dev/null 2>&1; una log keel://p/f
una restore --at $then keel://p/f    # The runbook: "Or `keel restore --at` goes back to the time of the backups."
[ "$(una cat keel://p/f)" ] && { echo "RIGHT: some version can be read"; exit 0; }
grep -rqs THE-BACKED-UP-THESIS [a-d]-1/data/set-aside && { echo "RIGHT: it is set aside"; exit 0; }
echo "packs that still have it: $(grep -rl THE-BACKED-UP-THESIS [a-d]-1/data/packs | wc -l)"
echo "BUG: the restored disks had the file, and after the recovery no version of it can be read"; exit 1
