#!/bin/bash
# marks: timing slow; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; enrol vera
una project create p > /dev/null && una share p vera --right write > /dev/null && echo one | una cp - keel://p/f || unsure saving
as vera cat keel://p/f > /dev/null; sleep 2

stop a-1 b-1 c-1    # Three servers are given up, and the rings are recovered onto new machines, as the runbook says.
new="a-2 b-2 c-2"; prepare $new d-2; spec $old $new > cluster.toml
keel admin add cluster.toml --yes > /dev/null 2>&1 || unsure adding; install_ $new; sleep 3
keel admin recover --yes --lost a-1,b-1,c-1 > recover.txt 2>&1 || { tail recover.txt; unsure recovering; }
keel accept-loss > /dev/null; una accept-loss > /dev/null
spec $old $new d-2 > cluster.toml; keel admin add cluster.toml --yes > /dev/null || unsure "adding d-2"; install_ d-2; sleep 3
echo two | una cp - keel://p/f || unsure "saving after the recovery"
if [ -z "$control" ]; then    # The trigger: the one survivor is off when the others return. With ONLY_DOWN=1 it is not drained first.
  [ "$ONLY_DOWN" ] || { keel admin drain d-1 --yes && keel admin remove d-1 --yes; } > /dev/null 2>&1 || unsure draining
  stop d-1
fi

start a-1 b-1 c-1; sleep 45    # They turn up again, long after `recover` has ended. Nothing is cut off.
status | sed '/^RING/,$d' | grep .
read=$(as vera cat keel://p/f); echo "Vera's fresh read: $read"
echo three | as vera cp - keel://p/g; saved=$?; sleep 20
una cat keel://p/g; seen=$?; grep -m1 -o 'refused.*' a-1.log
[ "$read" = one ] || [[ $saved = 0 && $seen = 3 ]] || { echo "RIGHT: the old servers confirm nothing"; exit 0; }
echo "BUG: the cluster has two live histories: a fresh read misses a save, and a confirmed save is not in the ring"; exit 1
