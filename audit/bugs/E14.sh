#!/bin/bash
# marks: timing slow; needs: root ip tc nsenter
# A healthy cluster, and a user behind a link of 50 Mbit/s (or $RATE). `keel sync` of 150 files of 900 kB should take 22 s.
# It sends the same bytes again and again, and gives up with exit code 5. Needs root for its own two network namespaces,
# and `ip`, `tc` and `nsenter`. Exits 1 if the bug shows.
[ -z "$INSIDE" ] && { unshare -n true || exit 2; INSIDE=1 exec unshare -n bash -c 'ip link set lo up; exec keel demo -- bash "$0"' "$0"; }
cd "$(mktemp -d)"
unshare -n sleep 300 & pid=$!; trap 'kill $pid; rm -rf "$PWD"' EXIT; sleep 0.5
far() { nsenter -t $pid -n "$@"; }
link='root tbf rate '${RATE:-50mbit}' burst 32k latency 100ms'
ip link add near0 type veth peer name far0 netns $pid && ip addr add 10.9.0.1/24 dev near0 && ip link set near0 up &&
  echo 1 > /proc/sys/net/ipv4/conf/near0/route_localnet && tc qdisc add dev near0 $link &&
  far sh -ec "ip addr add 10.9.0.2/24 dev far0; ip link set far0 up; echo 1 > /proc/sys/net/ipv4/conf/far0/route_localnet
              ip route add 127.0.0.0/8 via 10.9.0.1; tc qdisc add dev far0 $link" || exit 2
sent() { far tc -s qdisc show dev far0 | awk '/Sent/ { print int($2 / 1e6) }'; }
fill() { mkdir $1; head -c $(($2 * 900000)) /dev/urandom | split -a 3 -b 900000 - $1/photo-; }

fill few 40; began=$SECONDS
for file in few/*; do far keel cp $file keel://demo/few/ >/dev/null || exit 2; done
echo "control: 40 files, one command each, in $((SECONDS - began)) s; 36 MB of files, $(sent) MB sent"

fill many 150; began=$SECONDS; before=$(sent)
far timeout 200 keel sync many keel://demo/many 2> errors; code=$?
echo "sync exited with $code after $((SECONDS - began)) s; 135 MB of files, $(($(sent) - before)) MB sent"; tail -1 errors
[ $code = 0 ] || { echo "BUG: a folder cannot be copied to a healthy cluster"; exit 1; }
