#!/bin/bash
# marks: timing; needs: root
# Backups are restored at four new addresses, and a user logs in with the file that add wrote. With --control she has the administrator's.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una
{ una project create p && echo old | una cp - keel://p/f; } > /dev/null || unsure "the project"
back_up; restore; stop $old
for moved in $old; do line["$moved"]=${line[$moved]/:740/:750}; done; spec $old > cluster.toml
keel admin add cluster.toml --yes > /dev/null || unsure "changing the addresses"
install_ $old; sleep 8
{ keel admin recover --yes && keel accept-loss && keel admin add cluster.toml --yes; } > recover.txt 2>&1 || unsure "the recovery"
if [ -n "$control" ]; then una login admin/founding.keel; else una login keel-servers/a-1/founding.keel; fi || unsure "logging in"
[ "$(una cat keel://p/f)" = old ] || { echo "BUG: login took a file with the new addresses, and Una still dials the old ones"; exit 1; }
echo "Una is served."
