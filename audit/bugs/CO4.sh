#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
export TMPDIR=/dev/shm
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"
trap 'exec 2>/dev/null; kill -9 ${pid[*]}; wait' EXIT    # The folders are in memory, and end with the namespace.
for d in a-1 b-1 c-1 d-1; do mkdir $d && mount -t tmpfs -o size=400m tmpfs $d || unsure "no tmpfs"; done    # The reserve is 40 MiB.
leave() { fallocate -l $(( $(df -B1 --output=avail $1 | tail -1) - $2 * 1048576 )) $1/filler || unsure filling; }    # MiB left free
found a-1 b-1 c-1 d-1; enrol una
una project create p > /dev/null && echo x | una cp - keel://p/x || unsure "the first save"
for d in a-1 b-1 c-1; do leave $d 36; done; sleep 4
echo y | una cp - keel://p/y || unsure "a save with three members under the reserve"
[ $control ] || leave d-1 36; sleep 4
echo z | una cp - keel://p/z 2> error; code=$?; cat error
[ $code = 0 ] && { echo "RIGHT: a small file was saved"; exit 0; }
grep -q 'out of disk space' error || unsure "the save failed for another reason"
echo "BUG: with nine tenths of each reserve left, a save of 2 bytes exits with $code. Status: $(keel status | head -1)"; exit 1
