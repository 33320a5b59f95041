#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
back_up() { stop $old; for n in $old admin; do cp -a --sparse=always $n $n.backup; done; start $old; well; }
found $old; enrol una; una project create p > /dev/null && echo one | una cp - keel://p/f > /dev/null || unsure saving; sleep 2; back_up
sites="a b c d e"; prepare e-1; spec $old e-1 > cluster.toml; keel admin add cluster.toml --yes > /dev/null || unsure adding; install_ e-1; well
una project create q --site e > /dev/null && echo a | una cp - keel://q/a && echo z | una cp - keel://q/z || unsure saving
keel admin split --at q/m --yes || unsure splitting
sleep 3; [ $control ] || { restore; keel admin recover --yes > /dev/null 2>&1 || unsure recovering; keel accept-loss; keel admin users; well; }    # The trigger: an earlier restore.
restore
for _ in 1 2 3; do timeout 60 keel admin recover --yes > recover.txt 2>&1; codes+=" $?"; tail -3 recover.txt; keel accept-loss > /dev/null; una accept-loss > /dev/null; status > status.txt && break; grep '^!' status.txt; done; echo "recover exits with$codes"
una cat keel://p/f && una cat keel://q/a && una cat keel://q/z && [ "$codes" = " 0" ] && { echo "RIGHT: the recovery is finished"; exit 0; }
[[ $codes = " 2"* ]] || unsure "recover failed in another way"
echo "BUG: the catalog refused a step of the recovery"; exit 1
