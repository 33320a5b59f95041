#!/bin/bash
# marks: timing; needs: root
# As OP44, but the first recovery replaces a dead server by a new one. With --control it adds none.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
bo=$(as bo admin keygen) retired=$(as retired admin keygen); more_admins=", \"$bo\", \"$retired\""
found $old; enrol una; enrol eve
for who in bo retired; do as $who login keel-servers/founding.keel --site a > /dev/null || unsure pinning; done
{ una project create p && echo old | una cp - keel://p/f; } > /dev/null || unsure "the project"
back_up
keel admin rotate --threshold 1 "$(keel admin keygen)" $bo --yes > /dev/null || unsure rotating
una project ls > /dev/null || unsure listing
restore; stop d-1
if [ -z "$control" ]; then
  prepare d-2; spec $old d-2 > cluster.toml; as bo admin add cluster.toml --yes > /dev/null || unsure adding; install_ d-2; sleep 3
fi
as bo admin recover --lost d-1 --yes > recover.txt 2>&1 || unsure "Bo's recovery"
keel admin recover --lost d-1 --yes > out.txt 2>&1; echo "recover, from the profile that rotated, exited with $?:"; head -3 out.txt
for who in una retired; do as $who accept-loss > /dev/null 2>&1; done
una project ls; listed=$?
KEEL_HOME=$top/retired timeout 20 keel admin set-owner p eve --yes 2>&1 | tail -1
if got=$(as eve cat keel://p/f); then echo "BUG: the retired key gave Una's project away, and Eve read '$got'. Una's listing exited with $listed"; exit 1; fi
[ $listed = 0 ] || { echo "BUG: Una can no longer read the catalog"; exit 1; }
echo "The retired key has no say, and Una is served."
