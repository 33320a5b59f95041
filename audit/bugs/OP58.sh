#!/bin/bash
# marks: timing; needs: root
# d-1 has seen a rotate, and is down while the others are restored and Bo recovers. With --control the profile that rotated recovers first.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
me=$(keel admin keygen) bo=$(as bo admin keygen) retired=$(as retired admin keygen); more_admins=", \"$bo\", \"$retired\""
found $old; enrol una
as bo login keel-servers/founding.keel --site a > /dev/null || unsure pinning
{ una project create p && echo old | una cp - keel://p/f; } > /dev/null 2>&1 || unsure "the project"
old="a-1 b-1 c-1"; back_up
keel admin rotate --threshold 1 $me $bo --yes > /dev/null || unsure rotating
echo "since the backups" | una cp - keel://p/f || unsure saving
sleep 3; stop d-1; restore
[ -n "$control" ] || as bo admin recover --lost d-1 --yes > recover.txt 2>&1 || unsure "Bo's recovery"
keel admin recover --lost d-1 --yes > out.txt 2>&1 || unsure "the recovery by the profile that rotated"
keel accept-loss > /dev/null 2>&1
start d-1
for _ in $(seq 20); do status > status.txt 2>&1; grep -q '^!' status.txt || { echo "d-1 votes again."; exit 0; }; sleep 3; done
grep '^!' status.txt; tail -1 d-1.log; echo "Set aside: $(grep -rl 'since the backups' d-1/data/set-aside 2> /dev/null | wc -l) files"
grep -q 'd-1 is catching up' status.txt || unsure "something else is wrong"
echo "BUG: d-1 never catches up"; exit 1
