#!/bin/bash
# marks: timing; needs: root
# Two rotates are lost, and Bo repeats the last. Una has seen only the first. With --control she has seen both.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
me=$(keel admin keygen) bo=$(as bo admin keygen) retired=$(as retired admin keygen); more_admins=", \"$bo\", \"$retired\""; cy=$(as cy admin keygen)
found $old; enrol una
for who in bo cy; do as $who login keel-servers/founding.keel --site a > /dev/null || unsure pinning; done
una project create p > /dev/null 2>&1 || unsure "the project"
back_up
{ keel admin rotate --threshold 1 $me $bo --yes && una project ls && keel admin rotate --threshold 1 $me $bo $cy --yes; } > /dev/null || unsure rotating
[ -z "$control" ] || una project ls > /dev/null || unsure listing
restore
as bo admin recover --yes > recover.txt 2>&1 || unsure "Bo's recovery"
as bo admin rotate --threshold 1 $me $bo $cy --yes > /dev/null || unsure repeating
keel admin recover --yes > out.txt 2>&1 || unsure "the second recovery"
keel accept-loss > /dev/null 2>&1; well
una accept-loss; una project ls && { echo "Una is served."; exit 0; }
una login admin/founding.keel
echo "BUG: all is said to be well, and Una can no longer read the catalog"; exit 1
