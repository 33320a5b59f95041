#!/bin/bash
# marks: timing; needs: root
# The catalog is put back with no recovery, while a later site's server is off. Another site is then added.
# With --control the catalog is recovered.
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
rings() { status --json | jq -r '.rings[].ring' | sort | xargs; }
found $old; sleep 2; back_up; cp -a admin admin.backup
sites+=" e"; spares e-1; before=$(rings); stop e-1; unset 'line[e-1]'; rm -r admin; mv admin.backup admin
if [ $control ]; then restore; keel admin recover --yes > /dev/null || unsure "the recovery failed"
else stop $old; rm /dev/shm/keel-*; for n in $old; do rm -r $n; mv $n.backup $n; done; start $old; sleep 10; fi
keel accept-loss; well; keel accept-loss; sites="a b c d f"; prepare f-1; spec $old f-1 > cluster.toml; keel admin add cluster.toml --yes > /dev/null
[ -d keel-servers/f-1 ] || unsure adding; install_ f-1; well; after=$(rings)
[ "$before" ] && [ "$after" ] || unsure "no status"
[ "$before" != "$after" ] && { echo "RIGHT: the new ring has a number of its own"; exit 0; }
echo "BUG: the new site's ring has the number of the ring that e-1 still holds: $after"; exit 1
