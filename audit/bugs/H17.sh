#!/bin/bash
# marks: strict; needs: curl
# Three small untruths. 1: after a power cut that two of four servers do not survive, the metric behind the only paging alert for a
# stopped ring has no sample. 2: `recover --ring` says that a ring which does not exist is saving, while every ring is stopped.
# 3: `add` says that the cluster lists all that the file does, though the file names other administrators. Exits 1 if any shows.

. "$(dirname "$0")/operator.sh"

sites="a b c d"; found {a,b,c,d}-1; bug=0
sed "s/^administrators = .*/administrators = [\"$(keel admin keygen new.key)\"]/" cluster.toml > new.toml
keel admin add new.toml --yes && keel admin invite thief --yes && { echo "BUG 3: the key that the file leaves out is still the administrator"; bug=1; }
echo "samples of keel_ring_head_age_seconds while well: $(curl -s $ip:8401/metrics | grep -c '^keel_ring_head_age')"; sleep 12
stop {a,b,c,d}-1; start a-1 b-1; sleep 25; status 2>/dev/null | head -1
samples=$(curl -s $ip:8401/metrics $ip:8402/metrics | grep -c '^keel_ring_head_age')
[ $samples = 0 ] && { echo "BUG 1: no server has a sample, so KeelRingNotSaving cannot fire"; bug=1; }
keel admin recover --ring 99 --lost c-1,d-1 --yes 2>/dev/null && { echo "BUG 2: it exited with 0"; bug=1; }
exit $bug
