#!/bin/bash
# marks: timing slow; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
export TMPDIR=/dev/shm
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"
# Site d has a network of its own.
mount -t tmpfs tmpfs /run && ip netns add far && ip link add near type veth peer name far netns far && ip addr add 10.9.0.1/24 dev near && ip link set near up &&
  printf 'addr add 10.9.0.2/24 dev far\nlink set far up\nlink set lo up\n' | ip -n far -b - || unsure "no network"
start() { for n; do $([ $n = d-1 ] && echo nsenter --net=/run/netns/far) keel serve "$top/$n" 2>> $n.log & pid[$n]=$!; done; }
eval "prepare_here() $(declare -f prepare | tail -n +2)"
ip addr add 10.9.0.3/24 dev near; ip addr add 10.9.0.4/24 dev near
prepare() { ip=10.9.0.1 prepare_here a-1; ip=10.9.0.3 prepare_here b-1; ip=10.9.0.4 prepare_here c-1; ip=10.9.0.2 prepare_here d-1; }
found a-1 b-1 c-1 d-1; enrol una
una project create p > /dev/null && echo x | una cp - keel://p/x || unsure "the first save"
sleep 11; stop d-1
tc qdisc add dev near root tbf rate 40mbit burst 80kb latency 50ms || unsure "no tbf"    # The link to site d.
head -c $([ $control ] && echo 100 || echo 300000000) /dev/urandom > big
una cp big keel://p/big || unsure "the upload"
for i in $(seq 80); do echo $i | una cp - keel://p/x > /dev/null || unsure "a save without d-1"; sleep 0.2; done
stop c-1; start d-1; began=$SECONDS; saved=
(sleep 15; keel status > status.txt) &
while (( SECONDS - began < 110 )); do echo y | una cp - keel://p/y --timeout 5s 2> error && saved=yes && break; done
took=$((SECONDS - began)); cat status.txt 2> /dev/null
kill -0 ${pid[a-1]} ${pid[b-1]} ${pid[d-1]} || unsure "a server has ended"
grep -q copied_state d-1.log || unsure "d-1 copied no state"
[ $saved ] && (( took <= 30 )) && { echo "RIGHT: the ring saved $took s after its third member came back"; exit 0; }
echo "BUG: three honest members of four were up and in touch, and the ring saved nothing for $took s"; exit 1
