#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"; disks=
trap 'exec 2>/dev/null; kill -9 ${pid[*]}; wait; cd "$top"; umount -l $disks; cd /; rm -rf "$top"' EXIT
disk() { for d; do mkdir $d && mount -t tmpfs -o size=400m tmpfs $d || unsure "no tmpfs"; disks+=" $d"; done; }
leave() { fallocate -l $(( $(df -B1 --output=avail $1 | tail -1) - $2 * 1048576 )) $1/filler || unsure filling; }    # MiB left free
disk m1 m2; mkdir m1/keel m2/keel; found a-1 b-1 c-1 d-1; enrol una; una project create p > /dev/null || unsure project
second=", \"$top/m2/keel\""; [ $control ] && second=
stop d-1; echo "content_folders = [\"$top/m1/keel\"$second]" >> d-1/server.toml; start d-1; well
head -c 5000000 /dev/urandom > f; una cp f keel://p/1 || unsure "the first save"; sleep 3
used=$(du -s m1 m2 | sort -n | tail -1 | cut -f2)
leave $used 30; sleep 4    # Under its reserve of 40 MiB.
head -c 45000000 /dev/urandom > f; una cp f keel://p/2 || unsure "the second save"; sleep 10; df m1 m2
kill -0 ${pid[d-1]} 2> /dev/null && { echo "RIGHT: d-1 runs on"; exit 0; }
tail -1 d-1.log | grep 'is full' || unsure "d-1 ended for another reason"
echo "BUG: d-1 wrote through one disk's reserve and exited, while its other content disk was empty"; exit 1
