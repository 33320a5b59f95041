#!/bin/bash
# marks: timing
# Members sign receipts for chunks that have rotted on their disks, and the client's good bytes are never stored.
# About 1 minute. With CONTROL=1 nothing rots.
. "$(dirname "$0")/servers.sh"
# Prints how many of 40 samples of a file are missing from a server's packs.
missing() { python3 - "$1" "$2"/data/packs/0* <<'P'
import sys
data, packs = open(sys.argv[1], "rb").read(), b"".join(open(p, "rb").read() for p in sys.argv[2:])
print(sum(data[at:at + 16] not in packs for at in range(1000, len(data) - 16, len(data) // 40)))
P
}

SERVERS="a-1 b-1 c-1 d-1"; found; start $SERVERS; login a
keel project create p >/dev/null || exit 2
sleep 8    # The scrub's first round ends, and it rests for an hour.
head -c 40000000 /dev/urandom > file; keel cp file keel://p/first >/dev/null || exit 2; sleep 5
[ -n "$CONTROL" ] || python3 - file ?-1/data/packs/0* <<'P'
import sys
data = open(sys.argv[1], "rb").read()
for path in sys.argv[2:]:
    with open(path, "r+b") as pack:
        held = pack.read()
        for at in range(1000, len(data) - 16, len(data) // 40):
            if (found := held.find(data[at:at + 16])) >= 0:
                pack.seek(found); pack.write(bytes([held[found] ^ 1]))
P
keel cp file keel://p/second || { echo "the second save was refused"; exit 2; }
sleep 3
for s in $SERVERS; do echo "$s lacks $(missing file "$s") of 40 samples of the file that was just saved"; done
if timeout 100 keel cp keel://p/second back && cmp file back; then echo "it can be read"; exit 0; fi
echo "BUG: a save of good bytes was confirmed, and cannot be read"
for n in 3 4 5; do
  keel cp file keel://p/again-$n >/dev/null && echo -n "saved once more: " && { timeout 60 keel cp keel://p/again-$n back >/dev/null 2>&1 && echo readable && break || echo "still unreadable"; }
done
exit 1
