#!/bin/bash
# marks: timing slow; needs: root mkfs.ext4 /dev/loop-control
# A member whose disk is nearly full never frees any space again, once one large file has been saved without it.
# Needs root, for a loop mount. About 2 minutes. With CONTROL=1 that one file is not saved, and the space comes back.
. "$(dirname "$0")/servers.sh"
# Gives a server an ext4 disk of 30 GB of its own (a sparse file), and takes all but so many MB of it for a file of ballast.
own_disk() { truncate -s 30G "$1.img" && mkfs.ext4 -q -m 0 -E lazy_itable_init=1,lazy_journal_init=1 "$1.img" && mv "$1/data" "$1/first" && mkdir "$1/data" &&
  mount -o loop,noinit_itable,discard "$1.img" "$1/data" && cp -a "$1"/first/. "$1/data" && rm -r "$1/first" || exit 2; }
free_mb() { df -m --output=avail "$1/data" | tail -1 | tr -d ' '; }
leave_free() { sync -f "$1/data"; fallocate -l "$(($(free_mb "$1") - $2))M" "$(mktemp "$1/data/ballast.XXXX")" || exit 2; }
used() { du -sm "$1/data/$2" | cut -f1; }

SERVERS="a-1 b-1 c-1 d-1"; found; own_disk d-1; start $SERVERS; login a
keel project create p >/dev/null && keel project set p --keep-versions 0 >/dev/null || exit 2
mkdir old; head -c 420000000 /dev/urandom | split -b 60000 -a 4 - old/    # Small files have no lease to wait for.
keel cp -r old keel://p/old >/dev/null || exit 2; rm -r old; sleep 25
leave_free d-1 1900     # Just under the 2 GiB at which a primary declines large uploads.
[ -n "$CONTROL" ] || head -c 5000000 /dev/urandom | keel cp - keel://p/keep || exit 2
echo "MB in packs before the delete: c-1 $(used c-1 packs), d-1 $(used d-1 packs)"
sleep 5; keel rm -r keel://p/old | tail -1
for _ in $(seq 100); do [ "$(used c-1 packs)" -lt 200 ] && break; sleep 1; done
[ "$(used c-1 packs)" -lt 200 ] || { echo "not even c-1 has collected"; exit 2; }
for _ in $(seq 75); do [ "$(used d-1 packs)" -lt 200 ] && break; sleep 1; done    # Time for two more passes.
echo "MB in packs after the delete:  c-1 $(used c-1 packs), d-1 $(used d-1 packs)"
keel status | grep d-1 | head -3
[ "$(used d-1 packs)" -lt 200 ] || { echo "BUG: d-1 has freed nothing, and is still nearly full"; exit 1; }
