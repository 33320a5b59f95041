#!/bin/bash
# marks: timing slow; needs: root
# A state transfer ignores the reserve of free space. It fills the disk to the last byte, and the server stops for good.
# Needs root, for a tmpfs. About 2 minutes. With CONTROL=1 the disks have room, and all is well.
. "$(dirname "$0")/servers.sh"
small_disk() { mv "$1/data" "$1/first" && mkdir "$1/data" && mount -t tmpfs -o "size=$2" keel "$1/data" && cp -a "$1"/first/. "$1/data" && rm -r "$1/first" || exit 2; }
free_mb() { df -m --output=avail "$1/data" | tail -1 | tr -d ' '; }

size=300m; [ -n "$CONTROL" ] && size=900m
stays_down() { for _ in $(seq 20); do alive "$1" || break; sleep 1; done; alive "$1" && return 1
  for _ in 1 2 3; do start "$1"; for _ in $(seq 15); do alive "$1" || break; sleep 1; done; alive "$1" && return 1; done    # As systemd would.
  echo "BUG: $1 has stopped, and stopped again at each of 3 starts: $(grep '^keel:' "$1.log" | tail -1)"; }
SERVERS="a-1 b-1 c-1 d-1 e-1"; found; small_disk d-1 $size; small_disk e-1 $size; start $SERVERS; login a
keel project create p >/dev/null || exit 2     # Its ring is on a-1, b-1, c-1 and d-1.
save() { for n in $(seq "$1" "$2"); do head -c 20000000 /dev/urandom | keel cp - keel://p/$n >/dev/null || exit 2; done; }
save 1 16; sleep 5; alive d-1 || exit 2
echo "1. d-1 has declined what it had no room for, and runs with $(free_mb d-1) MB free. It is now off for 25 s, while 80 MB are saved."
stop d-1; save 17 20; for n in $(seq 100); do echo x | keel cp - keel://p/small >/dev/null; sleep 0.25; done; start d-1
stays_down d-1 && bug=1
echo "2. The operator replaces d-1. e-1 has $(free_mb e-1) MB free, and the ring has 400 MB."
timeout 20 env KEEL_HOME="$T/admin" keel admin replace d-1 --yes 2>&1 | grep "^ring 1"
stays_down e-1 && bug=1
exit "${bug:-0}"
