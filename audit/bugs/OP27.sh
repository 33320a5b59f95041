#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; enrol vera
una project create p > /dev/null && una share p vera --right write > /dev/null && echo one | una cp - keel://p/f || unsure saving; sleep 2
add() { new="a-s b-s c-s d-s"; prepare $new; spec $old $new > cluster.toml; keel admin add cluster.toml --yes > /dev/null || unsure adding; install_ $new; well; }
if [ $control ]; then add; back_up; else back_up; add; fi    # The trigger: the secondaries are newer than the backups.
echo "Una's" | una cp - keel://p/f || unsure saving; sleep 8

# "After a restore from backups". The secondaries run throughout (step 1), so step 2 does not apply. The machines have rebooted.
stop $old; for n in $old; do rm -r /dev/shm/keel-$(basename $n/data/server-* | sed 's/^server-//') $n; mv $n.backup $n; done
start $old; sleep 25; status | head -3; grep -m1 -o 'refused.*' a-1.log
keel admin recover --yes 2>&1 | grep -v '^  ' | tail -2

echo "Vera's" | as vera cp - keel://p/f | tee saved.txt
grep -q 'as version 2,' saved.txt || { echo "RIGHT: the number is not used again"; exit 0; }
echo "BUG: version 2 names two contents, though four running secondaries knew the first"; exit 1
