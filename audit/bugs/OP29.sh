#!/bin/bash
# marks: timing slow; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; una project create p > /dev/null || unsure project
prepare a-2 b-2; spec $old a-2 b-2 > cluster.toml; keel admin add cluster.toml --yes > /dev/null || unsure adding; install_ a-2 b-2; well
stop d-1; head -c 80000000 /dev/urandom > f; una cp f keel://p/f || unsure saving
sed -i '1i refill_bytes_per_second = "2MB"' [cd]-1/server.toml    # 80 MB then take as long as 60 GB do at the default.
healthy() { timeout 200 sh -c "until curl -sf --noproxy '*' $ip:$1/health; do sleep 0.3; done" > /dev/null || unsure "never healthy"; }
start d-1; healthy 8404    # d-1 is back, and is fetching what it missed.
stop c-1; [ $control ] || rm -r c-1/data; start c-1; healthy 8403; sleep 2    # The trigger: c-1 loses its disk, and is admitted again.
stop a-1 b-1    # One faulty member, and one site.
timeout 400 keel admin recover --yes --lost a-1,b-1 > recover.txt 2>&1; echo "recover exits with $?"
grep -A6 '^ring 1 (a) has . of' recover.txt | tee plan.txt; tail -1 recover.txt
[ -s plan.txt ] || unsure "no plan"; grep -q 'nothing saved is lost' plan.txt || { echo "RIGHT: it warned"; exit 0; }
timeout 150 env KEEL_HOME=$top/una keel cat keel://p/f > got; code=$?; cmp -s f got && { echo "RIGHT: nothing is lost"; exit 0; }
[ $code = 7 ] || unsure "cat exits with $code"
echo "BUG: recover said that nothing saved is lost, and a saved file is"; exit 1
