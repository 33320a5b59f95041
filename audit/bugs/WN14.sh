#!/bin/bash
# marks: strict; needs: root
# The web site listens beyond loopback with no certificate. With --control it listens on loopback.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
sites="a b c d"; found a-1 b-1 c-1 d-1; enrol una
outer=192.0.2.1; ip address add $outer/32 dev lo || unsure "no address"    # It exists only in this script's network.
KEEL_HOME=$top/una keel web --listen $([ $control ] && echo 127.0.0.1 || echo $outer):7000 > said 2>&1 & site=$!
for _ in $(seq 300); do
  token=$(grep -om1 'token=[0-9a-f]*' said) && break
  kill -0 $site || { grep tls-cert said && { echo "RIGHT: it refuses"; exit 0; }; }; sleep 0.1
done
[ "$token" ] || unsure "the site did not start"
curl -sfL --noproxy '*' -c jar -o /dev/null "http://$outer:7000/?$token" || { echo "RIGHT: nobody signs in there"; exit 0; }
echo "BUG: the site takes its token, and serves files, in the clear beyond loopback"; exit 1
