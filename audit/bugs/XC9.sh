#!/usr/bin/env bash
# marks: timing; needs: root
# A program replaces a file by the usual rename, while `keel sync --delete` lists its folder on Btrfs. The name exists at
# every moment, and the sync deletes it from Keel. --control uses ext4. It needs root, loop devices and btrfs-progs.
SERVERS="a-1 b-1 c-1 d-1"
source "$KEEL_REPO/audit/bugs/servers.sh" || exit 2
kind=btrfs; [ "$1" = --control ] && kind=ext4
mkdir disk; truncate -s 320M image && mkfs.$kind -q image >/dev/null 2>&1 && mount -o loop image disk || exit 2
found; start $SERVERS; login a
keel project create demo >/dev/null 2>&1 || exit 2
python3 - <<'PY'
import ctypes, os, select, subprocess, sys
libc, IN_ACCESS = ctypes.CDLL(None), 1
os.mkdir("disk/run")
for name in [*(f"frame-{n}" for n in range(3000)), "checkpoint"]:
    open(f"disk/run/{name}", "w").write(name)
sync = ["keel", "sync", "--delete", "disk/run", "keel://demo/run"]
subprocess.run(sync, check=True, capture_output=True)
for attempt in range(1, 31):
    open("disk/next", "w").write(f"state {attempt}")
    # The notice only times the rename, so that it falls within the listing.
    notices = libc.inotify_init()
    assert libc.inotify_add_watch(notices, b"disk/run", IN_ACCESS) >= 0
    running = subprocess.Popen(sync, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    select.select([notices], [], [], 20)
    os.rename("disk/next", "disk/run/checkpoint")
    said = running.communicate(timeout=60)[0].strip().rpartition("\n")[2]
    os.close(notices)
    if subprocess.run(["keel", "stat", "keel://demo/run/checkpoint"], capture_output=True).returncode == 3:
        print(f"sync {attempt} exited with {running.returncode}, and Keel lacks a file that was never absent: {said}")
        sys.exit(41)
print("Keel had the file after each of 30 syncs")
PY
case $? in 0) exit 0;; 41) exit 1;; *) exit 2;; esac
