#!/bin/bash
# marks: timing; needs: root
# Exits with 1 if the bug shows, 0 if not, 2 if it cannot tell. --control leaves the trigger out.
# shellcheck disable=SC1091,SC2154,SC2034
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
sites="a b c d"; control=; [ "$1" != --control ] || control=1
as() { KEEL_HOME=$top/$1 keel "${@:2}"; }
must() { "$@" > last.txt 2>&1 || unsure "$* failed: $(tail -3 last.txt)"; }
old=(a-1 b-1 c-1 d-1); new=(a-2 b-2 c-2 d-2)
found "${old[@]}"; enrol una; must una project create p; echo results > f; must una cp f keel://p/f; sleep 3
stop "${old[@]}"; for n in "${old[@]}"; do cp -a --sparse=always "$n" "$n.backup"; done; start "${old[@]}"; well
# New machines.
prepare "${new[@]}"; spec "${old[@]}" "${new[@]}" > cluster.toml; must keel admin add cluster.toml --yes; install_ "${new[@]}"; well
must keel admin drain "${old[@]}" --yes
[ "$control" ] || must keel admin remove "${old[@]}" --yes    # The trigger.
una status > /dev/null
# All disks are lost. The runbook's "After a restore from backups".
stop "${old[@]}" "${new[@]}"
for n in "${old[@]}"; do rm -r "$n"; cp -a --sparse=always "$n.backup" "$n"; touch "$n/data/restored"; done
start "${old[@]}"; sleep 8
keel admin recover --lost a-2,b-2,c-2,d-2 --yes > said.txt 2>&1; tail -7 said.txt
if grep -q 'no member that has any of its data is left' said.txt; then
  echo "BUG: recover says that no data is left, while four members run with whole backups"; exit 1
fi
una accept-loss
[ "$(una cat keel://p/f)" = results ] || { echo "BUG: the backups are whole, and the file cannot be read"; exit 1; }
echo "RIGHT: the backups are recovered"
