#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"; disks=
trap 'exec 2>/dev/null; kill -9 ${pid[*]}; wait; cd "$top"; umount -l $disks; cd /; rm -rf "$top"' EXIT
disk() { for d; do mkdir $d && mount -t tmpfs -o size=400m tmpfs $d || unsure "no tmpfs"; disks+=" $d"; done; }
leave() { fallocate -l $(( $(df -B1 --output=avail $1 | tail -1) - $2 * 1048576 )) $1/filler || unsure filling; }    # MiB left free
disk d-1; found a-1 b-1 c-1 d-1; enrol una
una project create p > /dev/null && echo x | una cp - keel://p/x || unsure "the first save"
[ $control ] || leave d-1 7
sleep 15
keel admin ok-to-stop b; said=$?
[ $said = 8 ] && { echo "RIGHT: ok-to-stop said no"; exit 0; }; [ $said = 0 ] || unsure "ok-to-stop failed"
kill ${pid[b-1]}; wait ${pid[b-1]}; sleep 3
echo y | una cp - keel://p/y 2> error.txt && { echo "RIGHT: ok-to-stop said yes, and the ring saves"; exit 0; }
cat error.txt; grep -q 'out of disk space' error.txt || unsure "the save failed for another reason"
echo "BUG: ok-to-stop exited with 0, and without b the ring saves nothing"; exit 1
