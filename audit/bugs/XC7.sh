#!/usr/bin/env bash
# marks: timing; needs: root mkfs.btrfs
# A sync brings a colleague's chmod to a folder on Btrfs, and ends. That machine then loses power. Its next sync to Keel
# undoes the chmod for everyone. --control shuts down cleanly. It needs root, loop devices and btrfs-progs.
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
found; start $SERVERS; login a
keel project create demo >/dev/null 2>&1 || exit 2
must() { keel sync "$@" || exit 2; }
mkdir -p theirs/private disk; echo secret > theirs/private/file; chmod 755 theirs/private; chmod 644 theirs/private/file
truncate -s 320M image && mkfs.btrfs -q image >/dev/null 2>&1 && mount -o loop image disk || exit 2
must theirs keel://demo/data; must keel://demo/data disk/mine; sync -f disk
chmod 700 theirs/private; chmod 600 theirs/private/file
must theirs keel://demo/data; must keel://demo/data disk/mine
modes() { stat -c %a "$1/private" "$1/private/file" | xargs; }
[ "$(modes disk/mine)" = "700 600" ] || exit 2

# The power cut: only what has reached the device is left. The profile is on another disk.
sleep 5; [ "$1" = --control ] && sync -f disk
cp --sparse=always image after && umount disk && mv after image && mount -o loop image disk || exit 2
echo "after the restart, the modes here are $(modes disk/mine)"
keel sync disk/mine keel://demo/data; code=$?
must keel://demo/data theirs
echo "the sync to Keel exited with $code; the colleague had set 700 600, and now has $(modes theirs)"
[ "$(modes theirs)" = "700 600" ]
