#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"; disks=
trap 'exec 2>/dev/null; kill -9 ${pid[*]}; wait; cd "$top"; umount -l $disks; cd /; rm -rf "$top"' EXIT
disk() { for d; do mkdir $d && mount -t tmpfs -o size=400m tmpfs $d || unsure "no tmpfs"; disks+=" $d"; done; }
leave() { fallocate -l $(( $(df -B1 --output=avail $1 | tail -1) - $2 * 1048576 )) $1/filler || unsure filling; }    # MiB left free
disk c-1 d-1; found a-1 b-1 c-1 d-1; enrol una
una project create p > /dev/null && echo x | una cp - keel://p/x || unsure "the first save"
leave d-1 7; sleep 2
echo y | una cp - keel://p/y || unsure "a save with one full member"
[ $control ] || leave c-1 7
sleep 3
echo z | una cp - keel://p/z --timeout 15s; before=$?
keel status > status.txt; said=$?; head -14 status.txt
echo z | una cp - keel://p/z2 --timeout 15s; after=$?
case $before$said$after in
  585|505) echo "BUG: saves fail before and after, and status exits with $said: $(head -1 status.txt)"; exit 1;;
  555|080|000) echo "RIGHT: saves exit with $before, and status with $said"; exit 0;;
esac; unsure "exit codes $before, $said, $after"
