#!/bin/bash
# marks: timing; needs: root
# Exits with 1 if the bug shows, 0 if not, 2 if it cannot tell. --control leaves the trigger out.
# shellcheck disable=SC1091,SC2154,SC2034
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
sites="a b c d"; control=; [ "$1" != --control ] || control=1
must() { "$@" > last.txt 2>&1 || unsure "$* failed: $(tail -3 last.txt)"; }
old=(a-1 b-1 c-1 d-1); new=(a-2 b-2 c-2 d-2)
found "${old[@]}"; enrol una; must una project create p; echo results > f; must una cp f keel://p/f; sleep 3
stop "${old[@]}"; for n in "${old[@]}" admin; do cp -a --sparse=always "$n" "$n.backup"; done; start "${old[@]}"; well
prepare "${new[@]}"; spec "${old[@]}" "${new[@]}" > cluster.toml; must keel admin add cluster.toml --yes; install_ "${new[@]}"; well
must keel admin drain "${old[@]}" --yes
[ "$control" ] || must keel admin remove "${old[@]}" --yes    # The trigger.
sleep 5; stop "${old[@]}" "${new[@]}"
# The old machines and the administrator's profile are restored. The new ones keep only the three files that set-up.md backs up.
for n in "${old[@]}" admin; do rm -r "$n"; cp -a --sparse=always "$n.backup" "$n"; done
for n in "${old[@]}"; do touch "$n/data/restored"; done; for n in "${new[@]}"; do rm -r "$n/data"; done
start "${old[@]}"; sleep 8; must keel admin recover --yes; must keel accept-loss
# The runbook: "start that server, repeat the add, and run recover again. Keep that server's own founding.keel."
start "${new[@]}"; sleep 5; keel admin add cluster.toml --yes 2>&1 | tail -3; keel admin recover --yes 2>&1 | tail -3
timeout 330 keel admin drain "${old[@]}" --yes > said.txt 2>&1; code=$?; tail -4 said.txt
[ $code != 0 ] || { echo "RIGHT: the drain ends"; exit 0; }
status | sed '/^RING/,$d'; grep -h refused a-2.log | tail -1
grep -q 'no progress\|no quorum' said.txt || unsure "it fails for another reason"
echo "BUG: the drain that recover and add advise cannot succeed"; exit 1
