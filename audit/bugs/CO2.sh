#!/bin/bash
# marks: timing; needs: root nft
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
export TMPDIR=/dev/shm
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"
# Site d has a network of its own, with its primary and its reader.
mount -t tmpfs tmpfs /run && ip netns add far && ip link add near type veth peer name far netns far && ip addr add 10.9.0.1/24 dev near && ip link set near up &&
  printf 'addr add 10.9.0.2/24 dev far\nlink set far up\nlink set lo up\n' | ip -n far -b - || unsure "no network"
cut_off() { nft 'table ip t { chain i { type filter hook input priority 0; iifname near drop; }; chain o { type filter hook output priority 0; oifname near drop; }; }'; }
start() { for n; do $([ $n = d-1 ] && echo nsenter --net=/run/netns/far) keel serve "$top/$n" 2>> $n.log & pid[$n]=$!; done; }
eval "prepare_here() $(declare -f prepare | tail -n +2)"
ip addr add 10.9.0.3/24 dev near; ip addr add 10.9.0.4/24 dev near
prepare() { ip=10.9.0.1 prepare_here a-1; ip=10.9.0.3 prepare_here b-1; ip=10.9.0.4 prepare_here c-1; ip=10.9.0.2 prepare_here d-1; }
found a-1 b-1 c-1 d-1; enrol una
una project create p > /dev/null && echo hello | una cp - keel://p/x || unsure "the first save"
cp -a una reader; read_it() { KEEL_HOME=$top/reader nsenter --net=/run/netns/far keel --site d cat keel://p/x "$@"; }
sleep 2; cut_off || unsure "no nft"
head -c 100000000 /dev/urandom > big; una cp big keel://p/big || unsure "the upload"
for i in $(seq 80); do echo $i | una cp - keel://p/other > /dev/null || unsure "a save without d-1"; sleep 0.25; done
[ "$(read_it --max-stale 1h)" = hello ] || unsure "no read during the first cut"
if [ ! $control ]; then    # The link comes back until d-1 has begun to copy the ring.
  nft delete table ip t
  for i in $(seq 6000); do grep -q 'ring=1 .*copied_state' d-1.log && break; sleep 0.005; done; cut_off
  grep -q 'ring=1 .*copied_state' d-1.log && ! grep -q 'ring=1 .*caught_up_by_copy' d-1.log || unsure "the second cut missed the copy"
fi
sleep 30
plain=$(read_it --max-stale 1h); first=$?; newest=$(read_it --newest); second=$?
[ "$plain$newest" = hellohello ] && { echo "RIGHT: the site that is cut off still reads"; exit 0; }
kill -0 ${pid[d-1]} || unsure "d-1 has ended"
stop d-1; start d-1; sleep 8; after=$(read_it --max-stale 1h)
echo "BUG: --max-stale 1h exits with $first and --newest with $second. After a restart of d-1, still cut off, the read gives \"$after\""; exit 1
