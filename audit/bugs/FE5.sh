#!/bin/bash
# marks: timing; needs: root
# shellcheck disable=SC1091,SC2086,SC2015,SC2046,SC2154,SC2034,SC2004
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
back_up() { stop $old; for n in $old admin; do cp -a --sparse=always $n $n.backup; done; start $old; well; }
found $old; enrol una; enrol thief
una project create p > /dev/null && una share p thief --right write > /dev/null || unsure project; sleep 2; back_up
keel admin revoke thief --yes > /dev/null || unsure ordering
restore
# The trigger: the catalog is recovered first, and then the other rings. The control names all at once.
for rings in $([ $control ] && echo 0,1,2,3,4 || echo 0 1,2,3,4); do
  timeout 150 keel admin recover --yes --ring $rings > recover.txt 2>&1 || { tail -4 recover.txt; unsure recovering; }; tail -5 recover.txt
done
keel accept-loss > /dev/null; una accept-loss > /dev/null; status | sed '/^RING/,$d'
echo "new results" | una cp - keel://p/new || unsure saving
as thief cat keel://p/new && as thief rm keel://p/new || { echo "RIGHT: the revoked key has no right"; exit 0; }
echo "BUG: a revoked key reads and deletes new work"; exit 1
