#!/bin/bash
# marks: timing; needs: root $KEEL_EARLIER
# A snapshot is taken under 00a1d654, whose programs are in $KEEL_PREVIOUS. With --control it is taken after the upgrade.
# shellcheck disable=SC1091,SC2086,SC2154
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
earlier=${KEEL_PREVIOUS:-${KEEL_EARLIER/59e05953/00a1d654}} new=$PATH
"$earlier/keel" snapshot --help > /dev/null 2>&1 || unsure "set KEEL_PREVIOUS to a folder with the programs of 00a1d654"
upgrade() { stop $old; PATH=$new; start $old; well; }
PATH=$earlier:$PATH; found $old; enrol una
una project create p > /dev/null || unsure "the project"
back_up
[ -z "$control" ] || upgrade
{ echo cited | una cp - keel://p/f && una snapshot create p paper && una cat keel://p@paper/f; } || unsure "the snapshot"
[ -n "$control" ] || upgrade
restore
keel admin recover --yes > recover.txt 2>&1 || unsure "the recovery"
una accept-loss; echo other | una cp - keel://p/f || unsure "the new save"
una snapshot create p paper
if [ "$(una cat keel://p@paper/f)" = other ]; then echo "BUG: keel://p@paper/f means other bytes, in the profile that took and read it"; exit 1; fi
echo "The address means those files or nothing."
