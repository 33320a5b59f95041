#!/bin/bash
# marks: timing slow; needs: root tc
# shellcheck disable=SC2004,SC2317,SC2034,SC2046,SC2154,SC2015,SC1091
# A member comes back over a slow link, while another's disk is full. With --control that other is dead instead.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"
# Site d has a network of its own.
mount -t tmpfs tmpfs /run && ip netns add far && ip link add near type veth peer name far netns far && ip addr add 10.9.0.1/24 dev near && ip link set near up &&
  printf 'addr add 10.9.0.2/24 dev far\nlink set far up\nlink set lo up\n' | ip -n far -b - || unsure "no network"
start() { for n; do $([ "$n" = d-1 ] && echo nsenter --net=/run/netns/far) keel serve "$top/$n" 2>> "$n.log" & pid[$n]=$!; done; }
eval "prepare_here() $(declare -f prepare | tail -n +2)"
ip addr add 10.9.0.3/24 dev near; ip addr add 10.9.0.4/24 dev near
prepare() { ip=10.9.0.1 prepare_here a-1; ip=10.9.0.3 prepare_here b-1; ip=10.9.0.4 prepare_here c-1; ip=10.9.0.2 prepare_here d-1; }
mkdir c-1 && mount -t tmpfs -o size=400m,mode=700 tmpfs c-1 || unsure "no tmpfs"
trap 'exec 2> /dev/null; kill -9 "${pid[@]}"; wait; cd /; umount -l "$top/c-1"; rm -rf "$top"' EXIT
found a-1 b-1 c-1 d-1; enrol una
una project create p > /dev/null && echo x | una cp - keel://p/x || unsure "the first save"
sleep 11; stop d-1
tc qdisc add dev near root tbf rate "${MBIT:-10}mbit" burst 80kb latency 50ms || unsure "no tbf"    # The link to site d.
head -c 100000000 /dev/urandom | una cp - keel://p/big || unsure "the upload"
for i in $(seq 80); do echo "$i" | una cp - keel://p/x > /dev/null || unsure "a save without d-1"; sleep 0.2; done
fallocate -l $(( $(df -B1 --output=avail c-1 | tail -1) - 9 * 1048576 )) c-1/filler || unsure filling
sleep 2; [ ! "$control" ] || stop c-1
start d-1
began=$SECONDS; saved=
while (( SECONDS - began < 110 )); do echo y | una cp - keel://p/y --timeout 5s 2> error && saved=yes && break; done
took=$((SECONDS - began)); echo "d-1 has $(du -sm d-1/data/packs | cut -f1) MB, and has dropped $(grep -c dropped_copy_source d-1.log) sources"
kill -0 "${pid[a-1]}" "${pid[b-1]}" "${pid[d-1]}" || unsure "a server has ended"
[ "$control" ] || kill -0 "${pid[c-1]}" || unsure "c-1 has ended"
grep -q copied_state d-1.log || unsure "d-1 copied no state"
[ "$saved" ] && (( took <= 30 )) && { echo "RIGHT: the ring saved after $took s"; exit 0; }
echo "BUG: three members with space were up and in touch, and the ring saved nothing for $took s"; exit 1
