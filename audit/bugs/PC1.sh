#!/bin/bash
# marks: timing slow; needs: root
# A version is erased while someone downloads it. With --control, the download ends first.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
must() { "$@" > must.log 2>&1 || { cat must.log; unsure "$*"; }; }
sites="a b c d e"; admins="\"$(keel admin keygen)\""; prepare a-1 b-1 c-1 d-1
line[e-s]="e-s = { site = \"e\", address = \"$ip:7450\", key = \"$(keel admin prepare e-s --secondary)\" }"
spec a-1 b-1 c-1 d-1 e-s > cluster.toml; must keel admin init cluster.toml; install_ a-1 b-1 c-1 d-1 e-s
must keel login keel-servers/founding.keel --site a; well; enrol una; must una project create reef
cached() { cat /dev/null $(find e-s/data/cache -type f) | grep -a -c '^CONFIDENTIAL'; }
head -c 45000000 /dev/urandom | base64 -w 1000 | sed 's/^/CONFIDENTIAL/' > big; lines=$(wc -l < big)
echo harmless > small; must una cp big keel://reef/f; must una cp small keel://reef/other
# The secondary is read from throughout, so it follows the ring.
for _ in $(seq 300); do una --site e --max-stale 1h cat keel://reef/other; sleep 0.5; done > /dev/null 2>&1 &
una --site e cat keel://reef/f | { head -c 1000 > begun; for _ in $(seq 600); do [ -e go ] && break; sleep 0.1; done; cat > /dev/null; } & reader=$!
for _ in $(seq 100); do [ -s begun ] && break; sleep 0.1; done; [ -s begun ] || unsure "the download did not begin"
[ "$control" ] && { touch go; wait $reader; }
sleep 1; [ "$(cached)" -gt 0 ] || unsure "the secondary cached nothing"
must una cp small keel://reef/f; must una rm --erase-version 1 keel://reef/f
for _ in $(seq 40); do [ "$(cached)" = 0 ] && break; sleep 1; done
touch go; [ "$control" ] || wait $reader
una --site e cat --version 1 keel://reef/f > /dev/null 2>&1; [ $? = 3 ] || unsure "the version is not erased"
for _ in $(seq 45); do sleep 2; [ "$(cached)" = 0 ] && { echo "RIGHT: the cache has none of the erased version"; exit 0; }; done
echo "BUG: 90 s after the download ended, the cache still has $(cached) of the erased version's $lines lines"; exit 1
