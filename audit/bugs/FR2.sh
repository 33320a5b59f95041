#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
back_up() { stop $old; for n in $old admin; do cp -a --sparse=always $n $n.backup; done; start $old; well; }
found $old a-s b-s c-s; stop $old    # Each primary's data gets a disk of its own, which will be 55% full. The control's is twice as large.
for n in $old; do mv $n/data d; mkdir $n/data; mount -t tmpfs -o size=$([ $control ] && echo 400m || echo 200m) tmpfs $n/data || unsure mounting; cp -a d/. $n/data; rm -r d; done
start $old; well; enrol una; una project create p > /dev/null && una project set p --keep-versions 1 --yes > /dev/null || unsure project
una project create q --site b > /dev/null && echo other | una cp - keel://q/other > /dev/null || unsure saving
for i in $(seq 11); do head -c 10000000 /dev/urandom | una cp - keel://p/f$i > /dev/null || unsure saving; done; sleep 5
stop $old; for n in $old; do cp -a --sparse=always $n/data $n.backup; done; start $old; well
for v in second third; do for i in $(seq 11); do echo $v | una cp - keel://p/f$i > /dev/null || unsure saving; done; done; sleep 5
stop $old; for n in $old; do rm -r $n/data/*; cp -a --sparse=always $n.backup/. $n/data; rm -r $n.backup; touch $n/data/restored; done
start $old; sleep 8; df -m a-1/data | tail -1
timeout 240 keel admin recover --yes > recover.txt 2>&1; echo "recover exits with $?"; tail -3 recover.txt; sleep 3
dead() { for n in $old; do kill -0 ${pid[$n]} 2> /dev/null || echo $n; done; }
first=$(dead | xargs); echo "stopped by themselves: $first"; tail -qn1 [a-d]-1.log; df -m a-1/data | tail -1
start $first; sleep 15; again=$(dead | xargs); echo "and again after a start: $again"; tail -qn1 [a-d]-1.log
una accept-loss > /dev/null 2>&1; una cat keel://q/other && [ -z "$first" ] && { echo "RIGHT: the cluster serves again"; exit 0; }
[ "$first" ] || unsure "no server stopped, but the read failed"
echo "BUG: the recovery filled the disks and stopped the primaries"; exit 1
