#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
back_up() { stop $old; for n in $old admin; do cp -a --sparse=always $n $n.backup; done; start $old; well; }
found $old; enrol una; una project create p > /dev/null && echo one | una cp - keel://p/f || unsure saving; sleep 2; back_up
# After the backups, machines are replaced by new ones.
gone=${GONE:-$old}; new=${gone//1/2}; prepare $new; spec $old $new > cluster.toml
keel admin add cluster.toml --yes > /dev/null || unsure adding; install_ $new; well
keel admin drain $gone --yes > /dev/null 2>&1 || unsure draining
[ $control ] || keel admin remove $gone --yes || unsure removing    # The trigger.
sleep 3; stop $new; for n in $new; do rm -r $n/data; done    # Ransomware takes the new machines' data, and the administrator's profile.
restore; rm -r admin; mv admin.backup admin
timeout 150 keel admin recover --yes > recover.txt 2>&1 || { tail recover.txt; unsure recovering; }; keel accept-loss > /dev/null
enrol vera; as vera project create q > /dev/null && echo two | as vera cp - keel://q/f || unsure saving; well

# The runbook: "If it has lost a primary that your profile never knew, start that server, repeat the `add`, and run `recover` again."
start $new; sleep 3; timeout 100 keel admin add cluster.toml --yes; echo "add exits with $?"; sleep 5
timeout 100 keel admin recover --yes 2>&1 | tail -6; status | sed '/^SITE/,$d'
as vera cat keel://q/f && echo three | as vera cp - keel://q/f && { echo "RIGHT: the cluster works"; exit 0; }
for n in $old; do kill -0 ${pid[$n]}; tail -n2 $n.log; done; stop $old; start $old; sleep 8; tail -qn1 [a-d]-1.log
timeout 60 keel admin rebalance --yes; timeout 60 keel admin recover --yes; as vera accept-loss;  as vera cat keel://q/f;  as vera cat --newest keel://q/f
status | grep -q "has a seat, but is not in the cluster" || unsure "the cluster is down for another reason"
echo "BUG: add removed for good the servers that have every seat and every copy, and no command brings the rings back"; exit 1
