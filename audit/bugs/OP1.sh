#!/bin/bash
# marks: strict; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2; sites="a b c d"; disks=
trap 'exec 2>/dev/null; kill -9 ${pid[*]}; wait; cd "$top"; umount -l $disks; cd /; rm -rf "$top"' EXIT
disk() { for d; do mkdir $d && mount -t tmpfs -o size=400m tmpfs $d || unsure "no tmpfs"; disks+=" $d"; done; }
leave() { fallocate -l $(( $(df -B1 --output=avail $1 | tail -1) - $2 * 1048576 )) $1/filler || unsure filling; }    # MiB left free
found a-1 b-1 c-1 d-1
stop d-1
[ $control ] || sed -i "s/$ip:7404/${ip%.1}.2:7404/" cluster.toml
keel admin add cluster.toml --yes > add.txt || unsure "add failed"; cat add.txt
grep -q 'Copy the files' add.txt && cp keel-servers/d-1/{founding.keel,server.toml} d-1/
for _ in 1 2; do
  start d-1; end=$((SECONDS + 25))
  while ((SECONDS < end)); do status > status.txt && { echo "RIGHT: d-1 is back, and all is well"; exit 0; }; sleep 1; done
  stop d-1
done
head -3 status.txt; grep -q '^! d-1' status.txt || unsure "something else is wrong"
echo "BUG: after the documented steps and two starts, d-1 is still out. Its log: $(grep -o 'd-1 is listening on [^ ]*' d-1.log | tail -1), the old address"; exit 1
