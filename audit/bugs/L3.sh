#!/bin/bash
# marks: timing slow; needs: root
# `drain`, run again, succeeds, and `remove` says to wipe the server, while that server holds one of a file's 2f+1 copies.
# Needs root, for a tmpfs. About 3 minutes. With CONTROL=1 the joiner has room for the files.
. "$(dirname "$0")/servers.sh"
# Gives a server a disk of 400 MB with 35 MB free, on which it declines large content.
nearly_full() { mv "$1/data" "$1/first" && mkdir "$1/data" && mount -t tmpfs -o size=400m keel "$1/data" && cp -a "$1"/first/. "$1/data" &&
  fallocate -l 365M "$1/data/ballast" || exit 2; }

SERVERS="a-1 b-1 c-1 d-1 e-1"; found; nearly_full c-1; [ -n "$CONTROL" ] || nearly_full e-1; start $SERVERS; login a
keel project create p >/dev/null || exit 2    # Its ring is on a-1, b-1, c-1 and d-1.
mkdir saved
# Users go on saving during the first seconds of the drain.
for n in $(seq 40); do head -c 70000 /dev/urandom > next; timeout 10 keel cp next "keel://p/$n" >/dev/null 2>&1 && mv next "saved/$n" || break; sleep 0.1; done & SAVES=$!
sleep 1
timeout 200 env KEEL_HOME="$T/admin" keel admin drain d-1 --yes > drain.log 2>&1; echo "drain: exit $?: $(tail -1 drain.log)"
wait $SAVES
admin drain d-1 --yes || { echo "drain goes on refusing"; exit 0; }
echo "drain, run again: exit 0"
admin remove d-1 --yes || { echo "remove refuses"; exit 0; }
sleep 5; keel status | tail -12
python3 - <<'P'
import glob, sys
packs = {s: b"".join(open(p, "rb").read() for p in glob.glob(s + "/data/packs/0*")) for s in "a-1 b-1 c-1 d-1 e-1".split()}
holders = [[s for s in packs if open(f, "rb").read() in packs[s]] for f in glob.glob("saved/*")]
short = [h for h in holders if len(set(h) - {"d-1"}) < 3]
print(f"{len(short)} of {len(holders)} saved files are on under 2f+1 disks once d-1 is wiped", *short[:1])
if short: print("BUG: the operator has been told to wipe d-1")
sys.exit(1 if short else 0 if holders else 2)
P
