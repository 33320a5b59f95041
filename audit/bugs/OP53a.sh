#!/bin/bash
# marks: timing; needs: root
# Some rings are down, and keep a rotate that the catalog loses. Bo repeats it. With --control he does not.
# shellcheck disable=SC1091,SC2034,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
me=$(keel admin keygen) bo=$(as bo admin keygen) retired=$(as retired admin keygen); more_admins=", \"$bo\", \"$retired\""
two="a-2 b-2 c-2 d-2"    # They hold rings 2, 4, 6 and 8.
found $old $two
as bo login keel-servers/founding.keel --site a > /dev/null || unsure pinning
back_up
keel admin rotate --threshold 1 $me $bo --yes > /dev/null || unsure rotating
stop $two; restore
as bo admin recover --ring 0,1,3,5,7 --pass-over 2,4,6,8 --yes > recover.txt 2>&1 || unsure "the first recovery"
[ -n "$control" ] || as bo admin rotate --threshold 1 $me $bo --yes > /dev/null 2>&1
start $two; sleep 10
for _ in 1 2; do keel admin recover --yes > out.txt 2>&1; done
keel accept-loss > /dev/null 2>&1; keel admin users > /dev/null || unsure "the second recovery"
keel admin rotate --threshold 1 $me --yes && { echo "Every ring takes the next change."; exit 0; }
echo "BUG: every server is up, and some rings take no order"; exit 1
