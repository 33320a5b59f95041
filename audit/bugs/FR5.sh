#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
back_up() { stop $old; for n in $old admin; do cp -a --sparse=always $n $n.backup; done; start $old; well; }
found $old; enrol una; una project create p > /dev/null || unsure project
prepare a-2 b-2; spec $old a-2 b-2 > cluster.toml; keel admin add cluster.toml --yes > /dev/null || unsure adding; install_ a-2 b-2; well
stop c-1 d-1; sed -i '1i refill_bytes_per_second = "2MB"' [cd]-1/server.toml; start c-1 d-1; sleep 3; well; sleep 3
kill -STOP ${pid[d-1]}; sleep 12; head -c 40000000 /dev/urandom > f; una cp f keel://p/f || unsure saving; sleep 2
# The trigger: c-1 loses its content, and says so, while d-1 is still paused.
stop c-1; [ $control ] || rm -r c-1/data/packs/*; start c-1; sleep 8; status | sed '/^RING/,$d'
stop a-1 b-1; kill -CONT ${pid[d-1]}; sleep 5
timeout 300 keel admin recover --yes --lost a-1,b-1 > recover.txt 2>&1; echo "recover exits with $?"
grep -A6 '^ring 1 (a) has . of' recover.txt | tee plan.txt; tail -4 recover.txt
[ -s plan.txt ] || unsure "no plan"; grep -q 'nothing saved is lost' plan.txt || { echo "RIGHT: it warned"; exit 0; }
timeout 150 env KEEL_HOME=$top/una keel cat keel://p/f > got; code=$?; cmp -s f got && { echo "RIGHT: nothing is lost"; exit 0; }
[ $code = 7 ] || unsure "cat exits with $code"
echo "BUG: recover said that nothing saved is lost, and a saved file is"; exit 1
