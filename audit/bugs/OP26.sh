#!/bin/bash
# marks: timing; needs: root
source "$KEEL_REPO/audit/bugs/isolated.sh" || exit 2
source "$KEEL_REPO/audit/bugs/recovery.sh" || exit 2
found $old; enrol una; una project create p > /dev/null || unsure project
head -c 3000000 /dev/urandom > f; una cp f keel://p/f || unsure saving; stop $old
for n in $old; do mkdir $n.disk; sed -i "1i content_folders = [\"$top/$n.disk\"]" $n/server.toml; done; start $old; well
for _ in $(seq 60); do (( $(du -sck [a-d]-1/data/packs | tail -1 | cut -f1) < 100 )) && break; sleep 1; done; stop $old
place=data/$([ $control ] && echo bulk || echo cache/keel)    # The trigger. disks.md: "A disk may be mounted elsewhere. Change its path on the list."
for n in $old; do mkdir -p $n/$place; mount --bind $n.disk $n/$place || unsure mounting; sed -i "1c content_folders = [\"$top/$n/$place\"]" $n/server.toml; done
start $old; sleep 8; tail -1 a-1.log | sed "s|$top/||g"; stop $old
for n in $old; do umount $n/$place; sed -i "1c content_folders = [\"$top/$n.disk\"]" $n/server.toml; done; du -sk [a-d]-1.disk | xargs
(( $(du -sck [a-d]-1.disk [a-d]-1/data/packs | tail -1 | cut -f1) > 2900 )) && { echo "RIGHT: the content is still there"; exit 0; }
echo "BUG: the start deleted all that the content disks held"; exit 1
