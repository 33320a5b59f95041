#!/bin/bash
# marks: timing; needs: root
# Exits with 1 if the bug shows, 0 if not, 2 if it cannot tell. --control leaves the trigger out.
# shellcheck disable=SC1091,SC2154,SC2034,SC2086
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
control=; [ "$1" != --control ] || control=1
must() { "$@" > last.txt 2>&1 || unsure "$* failed: $(tail -3 last.txt)"; }
found $old; enrol una; spares a-2 b-2 c-2; must una back-up-key una.key
if [ "$control" ]; then must una project create q --private; sleep 3; well; stop d-1
else sleep 3; well; stop d-1; must una project create q --private; fi    # The trigger: the recovery drops the project too.
seq 100000 > f; must una cp f keel://q/f
sleep 3; recover; start $lost; una accept-loss
for _ in $(seq 60); do grep -qs chunks [abc]-1/data/set-aside/*/versions.tsv && break; sleep 1; done; sleep 5
opens() { for file in [abc]-1/data/set-aside/*/*.private; do as "$1" project decrypt "$file" 2> why.txt | cmp -s - f && return; done; cat why.txt; false; }
opens una || unsure "nothing was set aside"
must as laptop login --backup una.key
if opens laptop; then echo "RIGHT: the author's key decrypts her save"; exit 0; fi
echo "BUG: the save was set aside without its project's keys, so the author's own key does not open it"; exit 1
