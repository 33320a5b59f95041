#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; una project create p > /dev/null && una project create q --private > /dev/null || unsure project; sleep 2
[ $control ] || stop d-1    # The trigger: the survivor misses the saves, so the recovery drops them.
mkdir w; head -c 3000000 /dev/urandom > w/f; ln -s f w/link
una cp w/f keel://p/f --metadata sample=REEF-0042 && una cp -r w/ keel://p/w/ && una cp w/f keel://q/f || unsure saving; sleep 8
stop a-1 b-1 c-1; [ $control ] || start d-1; sleep 2
new="a-2 b-2 c-2"; prepare $new; spec $old $new > cluster.toml
keel admin add cluster.toml --yes > /dev/null 2>&1 || unsure adding; install_ $new; sleep 3
keel admin recover --yes --lost a-1,b-1,c-1 > recover.txt 2>&1 || { tail recover.txt; unsure recovering; }
una accept-loss > /dev/null 2>&1; start a-1 b-1 c-1; sleep 45
una --json stat keel://p/f | grep -q REEF-0042 && { echo "RIGHT: the ring has the version, with its label"; exit 0; }
cut -f2,3,6 a-1/data/set-aside/ring-1-*/versions.tsv || unsure "nothing was set aside"; wc -c a-1/data/set-aside/ring-1-*/* | sed 's|a-1.*/||'; du -sk a-1/data/{nodes,packs}
grep -rqE "REEF-0042|$(printf REEF-0042 | od -An -tx1 | tr -d ' ')" [abc]-1/data/set-aside && { echo "RIGHT: labels are set aside"; exit 0; }
echo "BUG: the versions are set aside without their labels, which hold a link's kind, a mode, and a private file's envelope"; exit 1
