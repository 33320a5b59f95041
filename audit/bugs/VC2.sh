#!/bin/bash
# marks: timing slow long; needs: root
# Four members have 34 MB free, a reserve of 30 MB and a map of 29 MB. The ring then splits, but not with --control.
# shellcheck disable=SC1091,SC2034,SC2046,SC2048,SC2086,SC2154
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -mnpf --kill-child --mount-proc bash "$0" "$@"
ip link set lo up
source "$KEEL_REPO/audit/bugs/operator.sh" || exit 2
trap 'exec 2>/dev/null; signal KILL ${pid[*]}; wait; cd /; umount "$top"/disk?; rm -rf "$top"' EXIT
sites="a b c d"
for s in $sites; do { mkdir disk$s && mount -t tmpfs -o size=300M,mode=700 none disk$s && ln -s disk$s $s-1; } || unsure "making a disk"; done
found a-1 b-1 c-1 d-1; enrol una
python3 - <<'P'
import os
d = "f/" + "/".join(c * 250 for c in "xyz"); os.makedirs(d)
for n in range(13000): open(f"{d}/{os.urandom(100).hex()}", "w").close()
P
{ una project create p && una cp -r f keel://p/f; } > /dev/null 2>&1 || unsure "saving the files"
leave() { for s in $sites; do
  extra=$(($(df -B1 --output=avail disk$s | tail -1) - $1 * 1048576)); [ $extra -le 0 ] || fallocate -l $extra $(mktemp disk$s/filler.XXXXXX)
done; }
tick() { echo x | una cp - keel://p/tick --timeout 5s > /dev/null 2>&1; }
save() { head -c 500000 /dev/urandom | una cp - keel://p/a --timeout 15s; }
# A spell with little room has the collectors remove the import's garbage, so that every run begins alike.
sleep 10; for _ in $(seq 15); do leave 14; tick; sleep 3; done
rm disk?/filler.*; for _ in 1 2 3 4; do leave 34; sleep 3; done
save || unsure "the first save"
[ "$1" = --control ] || keel admin split --at p/e --yes > /dev/null || unsure "the split"
for _ in $(seq 10); do sleep 10; tick; done
df -m --output=avail disk? | xargs
save || { echo "BUG: the split has taken the room, and a save of 500 kB fails"; exit 1; }
echo "OK: uploads go on"
