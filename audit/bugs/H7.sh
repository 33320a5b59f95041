#!/bin/bash
# marks: strict
# `keel admin add` publishes changed addresses without trying them. One wrong edit of cluster.toml takes the catalog's quorum, and
# the corrected file cannot be published. All servers are healthy throughout. The wrong addresses stand for ones that the operator
# does not own. Control: give "control", and only one address is wrong. Exits 1 if no command brings the cluster back.

. "$(dirname "$0")/operator.sh"

sites="a b c d"; found {a,b,c,d}-1; enrol una
for n in {a,b,c,d}-1; do stop $n; echo "listen = $(grep -o 'address = "[^"]*"' <<< "${line[$n]}" | cut -d' ' -f3)" >> $n/server.toml; start $n; well; done
una project create p >/dev/null && echo one | una cp - keel://p/f || unsure "the first save"
wrong='^[bc]-1'; [ "$1" = control ] && wrong='^b-1'
sed "/$wrong/s/address = \"$ip:/address = \"${ip}9:/" cluster.toml > typo.toml
echo "--- the mistake"; keel admin add typo.toml --yes 2>&1 | cut -c1-110; sleep 5
echo "--- the file is put right"; keel admin add cluster.toml --yes 2>&1 | cut -c1-150
echo "--- every server is restarted with its first founding.keel, and the operator tries a new profile"
stop {a,b,c,d}-1; for n in {a,b,c,d}-1; do cp keel-servers/$n/founding.keel $n/; start $n; done; sleep 8
rm admin/memory; keel login keel-servers/founding.keel --site a >/dev/null
keel admin add cluster.toml --yes 2>&1 | cut -c1-150 | tail -1
status | sed '/^RING/,$d' | cut -c1-150
echo "--- recover"; keel admin recover --yes 2>&1 | tail -2; keel admin recover --lost b-1,c-1 --yes 2>&1 | tail -2
echo two | una --timeout 10 cp - keel://p/f 2>&1 | cut -c1-150; [ "$(una cat keel://p/f 2>/dev/null)" = two ] && exit 0
echo "BUG: four healthy servers, and no way back"; exit 1
