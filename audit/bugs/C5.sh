#!/bin/bash
# marks: timing slow; needs: curl
# A server that was replaced while it was down keeps, for ever, the files of every project that has split off since.
# About 2 minutes. With CONTROL=1 the ring does not split, and the server deletes everything.
. "$(dirname "$0")/servers.sh"
used() { du -sm "$1/data/$2" | cut -f1; }
metric() { curl -s "$HOST:$((PORT[$1] + 1))/metrics" | grep "$2"; }

SERVERS="a-1 b-1 c-1 d-1 e-1"; found; start $SERVERS; login a
for p in one two; do    # Both are in ring 1, on a-1, b-1, c-1 and d-1.
  keel project create $p >/dev/null && head -c 100000000 /dev/urandom | keel cp - keel://$p/file >/dev/null || exit 2
done
sleep 12; stop d-1
admin replace d-1 --yes >/dev/null 2>&1 || exit 2
[ -n "$CONTROL" ] || admin split 1 --yes 2>&1 | tail -1
echo "d-1 comes back with $(used d-1 packs) MB in packs"
start d-1
for _ in $(seq 90); do grep -q 'ring=1 event="deleted_ring_content"' d-1.log && break; sleep 1; done
grep 'ring=1 event="deleted_ring_content"' d-1.log || exit 2
sleep 10; stop d-1; start d-1; sleep 20     # A restart does not help either.
echo "d-1 has $(used d-1 packs) MB in packs, and $(metric d-1 '^keel_ring_voting' | wc -l) seats"
[ "$(used d-1 packs)" -lt 50 ] || { echo "BUG: d-1 keeps a project of a ring that it is not in"; exit 1; }
