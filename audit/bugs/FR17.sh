#!/bin/bash
# marks: timing; needs: root
# As OP44, but the first administrator repeats the lost rotate by hand. With --control he does not.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
bo=$(as bo admin keygen) retired=$(as retired admin keygen); more_admins=", \"$bo\", \"$retired\""
found $old; enrol una; enrol eve
for who in bo retired; do as $who login keel-servers/founding.keel --site a > /dev/null || unsure pinning; done
{ una project create p && echo old | una cp - keel://p/f; } > /dev/null || unsure "the project"
una share p eve > /dev/null || unsure sharing
back_up
keel admin rotate --threshold 1 "$(keel admin keygen)" $bo --yes > /dev/null || unsure rotating
{ keel admin revoke eve --yes && una project ls; } > /dev/null || unsure revoking
restore
as bo admin recover --yes > recover.txt 2>&1 || unsure "Bo's recovery"
[ -n "$control" ] || as bo admin rotate --threshold 1 "$(keel admin keygen)" $bo --yes | tail -1
keel admin recover --yes > out.txt 2>&1; echo "recover, from the profile that rotated, exited with $?:"; head -3 out.txt
for who in una eve; do as $who accept-loss > /dev/null 2>&1; done
una project ls; listed=$?
if got=$(as eve cat keel://p/f); then echo "BUG: the revoked Eve read '$got'. Una's listing exited with $listed"; exit 1; fi
[ $listed = 0 ] || { echo "BUG: Una can no longer read the catalog"; exit 1; }
echo "Eve is refused, and Una is served."
