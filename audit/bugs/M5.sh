#!/bin/bash
# marks: timing
# The administrators give a project a quota of 10 MB, and sign a policy for balancing. Its owner saves files whose names grow, as dates do.
# The policy splits the ring, and saves are refused as over the quota while most of it is free. The owner cannot mend that.
# Control: give "control", and there is no policy. Exits 1 if a save is refused while half of the quota is free.
[ -z "$INSIDE" ] && INSIDE=1 exec keel-lab up --site boston --set cluster.primaries_per_site=2 --set cluster.secondaries_per_site=1 -- bash "$0" "$@"
admin="--yes --key $KEEL_HOME/administrator.key"
save() { head -c 100000 /dev/urandom | keel cp - keel://demo/run-$((100 + $1)) >/dev/null; }
keel admin set-quota demo 10MB $admin || exit 2
[ "$1" = control ] || keel admin balance set --larger-than 500kB --period 1s $admin >/dev/null || exit 2
for n in $(seq 50); do
  save $n && { sleep 1; continue; }; [ $? = 6 ] || exit 2
  sleep 10; echo "--- The owner tries to divide the room anew:"; keel project set demo | grep -i 'files\|quota'
  save $n && echo "the owner could mend it"
  echo "BUG: a save was refused with $(((n - 1) * 100)) kB in a quota of 10,000 kB"; exit 1
done
