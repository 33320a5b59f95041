#!/bin/bash
# marks: timing slow long; needs: root
# One member of four has 6 MB free on a disk of 160 MB. The owner deletes a folder of 50 MB, and one
# of 9,000 empty files with long paths, whose map takes 20 MB. With --control she deletes only the first. It needs root, and about 5 minutes.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -mnpf --kill-child --mount-proc bash "$0" "$@"
ip link set lo up
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
trap 'exec 2>/dev/null; signal KILL ${pid[*]}; wait; cd /; umount "$top"/disk?; rm -rf "$top"' EXIT
sites="a b c d"; for s in $sites; do mkdir disk$s && mount -t tmpfs -o size=160M,mode=700 none disk$s && ln -s disk$s $s-1 || unsure "making a disk"; done
found a-1 b-1 c-1 d-1; enrol una
{ una project create p && una project set p --keep-versions 0 --yes; } > /dev/null || unsure "the project"
python3 - <<'P'
import os
d = "f/" + "/".join(c * 250 for c in "xyz"); os.makedirs(d)
for n in range(9000): open(f"{d}/{os.urandom(100).hex()}", "w").close()
P
mkdir larger; head -c 50M /dev/urandom | split -b 60000 -a 4 - larger/
{ una cp -r f keel://p/f && una cp -r larger keel://p/larger; } > /dev/null 2>&1 || unsure "saving the files"
sleep 12; full=d
for round in $(seq 20); do for s in $full; do
  extra=$(($(df -B1 --output=avail disk$s | tail -1) - 6000000)); [ $extra -le 0 ] || fallocate -l $extra disk$s/filler$round || unsure "filling a disk"
done; sleep 3; done
dead() { for n in "${!pid[@]}"; do is_child ${pid[$n]} || echo $n; done; }
free_() { echo "$SECONDS s: free on each disk, in kB: $(df -k --output=avail disk? | tail -n +2 | xargs)"; }
[ -z "$(dead)" ] || unsure "a server ended while its disk filled"
parts() { for s in $full; do (cd disk$s/data || exit; du -sk blocks index log nodes packs | xargs); done; }
free_; parts; folder=; [ "$1" != --control ] || folder=larger/
una rm -r --yes keel://p/$folder 2>&1 | tail -1 | tail -c 200; [ ${PIPESTATUS[0]} = 0 ] || echo "the delete failed"
is_back() { for s in $full; do [ $(df -k --output=avail disk$s | tail -1) -gt 30000 ] || return 1; done; }
for n in $(seq 18); do sleep 5; [ $((n % 6)) != 1 ] || free_; is_back && { free_; parts; echo "OK: the space is back"; exit 0; }; done
free_; parts; una ls -r keel://p/ | wc -l; echo "ended: $(dead)"; status | grep '^!'; grep -h 'event=\|^keel' d-1.log | grep -v fetched_blocks | tail -8
echo "BUG: the space does not come back"; exit 1
