#!/bin/bash
# marks: timing slow; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; una project create p > /dev/null || unsure project
head -c 3000000 /dev/urandom > f; una cp f keel://p/f || unsure saving; sleep 40    # A checkpoint has the file.
# A backup goes through each folder, as tar does, and reaches data/checkpoints, data/index and data/log last. Users save meanwhile.
for n in $old; do cp -a --sparse=always $n $n.backup; done
for i in $(seq 75); do echo $i | una cp - keel://p/later$i > /dev/null; sleep 1; done
[ $control ] || for n in $old; do rm -r $n.backup/data/{checkpoints,index,log}; cp -a --sparse=always $n/data/{checkpoints,index,log} $n.backup/data/; done    # The trigger.
restore; grep -o 'the checkpoint of ring 1 .*' a-1.log
keel admin recover --yes 2>&1 | grep -E '^keel: ring 1|^ring 1 .* again' | tee said.txt; una accept-loss > /dev/null 2>&1
una cat keel://p/f | cmp -s - f && { echo "RIGHT: the file is read back"; exit 0; }
grep -q 'checkpoint of ring 1 is damaged' a-1.log || unsure "it fails for another reason"
echo "BUG: the backups have the file's bytes and a whole map with its name, and nothing is recovered"; exit 1
