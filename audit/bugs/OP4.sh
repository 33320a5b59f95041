#!/bin/bash
# marks: strict; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"; disks=
trap 'exec 2>/dev/null; kill -9 ${pid[*]}; wait; cd "$top"; umount -l $disks; cd /; rm -rf "$top"' EXIT
disk() { for d; do mkdir $d && mount -t tmpfs -o size=400m tmpfs $d || unsure "no tmpfs"; disks+=" $d"; done; }
leave() { fallocate -l $(( $(df -B1 --output=avail $1 | tail -1) - $2 * 1048576 )) $1/filler || unsure filling; }    # MiB left free
disk d-1 big; mkdir big/keel; found a-1 b-1 c-1 d-1
stop d-1; [ $control ] || echo "content_folders = [\"$top/big/keel\"]" >> d-1/server.toml; start d-1; well
leave d-1 44; sleep 3; df d-1
keel status > status.txt; said=$?; grep -E '^(t:|!|d )' status.txt; curl -s $ip:8404/metrics | grep '^keel_disk_'
grep -qE '^! .*d-1.*(disk|full)' status.txt && { echo "RIGHT: status names the full disk, and exits with $said"; exit 0; }
[ $said = 0 ] || unsure "status exits with $said for another reason"
echo "BUG: the disk of d-1's data is 89% full, and status says that all is well"; exit 1
