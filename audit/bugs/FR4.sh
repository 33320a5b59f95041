#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
back_up() { stop $old; for n in $old admin; do cp -a --sparse=always $n $n.backup; done; start $old; well; }
found $old; enrol una; enrol thief
una project create p > /dev/null && una share p thief --right write > /dev/null || unsure project; sleep 2; back_up
sites="a b c d e"; prepare e-1; spec $old e-1 > cluster.toml; keel admin add cluster.toml --yes > /dev/null || unsure adding; install_ e-1; well
keel admin revoke thief --yes > /dev/null && keel admin private-by-default on --yes > /dev/null || unsure ordering
[ $control ] || stop e-1    # The trigger: one ring is down during the recovery.
restore; for _ in 1 2; do timeout 150 keel admin recover --yes --pass-over 5 > recover.txt 2>&1; echo "recover exits with $?"; tail -4 recover.txt; done
keel accept-loss > /dev/null; una accept-loss > /dev/null; status | sed '/^RING/,$d'
echo "new results" | una cp - keel://p/new || unsure saving; una project create trial
as thief cat keel://p/new && as thief rm keel://p/new || { echo "RIGHT: the revoked key has no right"; exit 0; }
echo "BUG: a revoked key reads and deletes new work"; exit 1
