#!/bin/bash
# marks: timing
# An order to publish never expires, and `keel admin sign` does not show the version that it replaces. Administrator A, of a threshold of two,
# changes that number in an ordinary order ("add E") to a future one. B and C sign it. Later B and C retire A, and A alone undoes that.
# Control: give "control", and the order is left as it was made. Needs python3. Exits 1 if the retired administrator is back.

. "$(dirname "$0")/operator.sh"

for who in B C D E; do declare $who=$(keel admin keygen $who.key); done; A=$(keel admin keygen)
more_admins=", \"$B\", \"$C\", \"$D\"" threshold=2 sites="a b c d"; found {a,b,c,d}-1
others() { KEEL_HOME=$top/others keel "$@"; }; others login keel-servers/founding.keel --site b >/dev/null
add_e() { keel admin rotate --threshold 2 $A $B $C $D $E --yes "$@"; }
begin() {    # Starts A's command, and waits until it names the file that needs more signatures.
  timeout 40 keel admin rotate --threshold 2 $A $B $C $D $E --yes > out 2>&1 & job=$!
  for _ in $(seq 100); do order=$(grep -o "$top.*keel" out) && return; sleep 0.2; done; unsure "no order"
}

begin; kill $job; cp "$order" true.keel
future=3; [ "$1" = control ] && future=1
python3 - $future <<'END' || unsure "forging"
import struct, sys
def blake3(data):    # Of at most 1,024 bytes, for the file's checksum.
    iv = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]; h = iv
    for at in range(0, len(data), 64):
        block = data[at:at + 64]; m = struct.unpack("<16I", block.ljust(64, b"\0"))
        v = h + iv[:4] + [0, 0, len(block), (at == 0) + 10 * (at + 64 >= len(data))]
        for _ in range(7):
            for i, (a, b, c, d) in enumerate([(0,4,8,12), (1,5,9,13), (2,6,10,14), (3,7,11,15), (0,5,10,15), (1,6,11,12), (2,7,8,13), (3,4,9,14)]):
                for x, r, s in (m[2 * i], 16, 12), (m[2 * i + 1], 8, 7):
                    v[a] = (v[a] + v[b] + x) % 2**32; t = v[d] ^ v[a]; v[d] = (t >> r | t << 32 - r) % 2**32
                    v[c] = (v[c] + v[d]) % 2**32; t = v[b] ^ v[c]; v[b] = (t >> s | t << 32 - s) % 2**32
            m = [m[i] for i in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
        h = [v[i] ^ v[i + 8] for i in range(8)]
    return struct.pack("<8I", *h)
data = bytearray.fromhex("".join(open("true.keel").read().split()[3:])[:-16])
at = 4 + 32 + 1 + 4    # The count of orders, the cluster, "publish", the count of records. Then comes the version that is replaced.
assert data[at] == 1; data[at] = int(sys.argv[1])
data[-100:] = bytes(4)    # Drop A's own signature.
open("kept.keel", "w").write(f"keel orders 1\n{data.hex()}{blake3(bytes(data))[:8].hex()}\n")
END
for who in B C; do others admin sign kept.keel --key $who.key --yes > kept.out || unsure signing; done
others admin sign true.keel --key D.key --yes > true.out
[ "$(head -1 true.out)" = "$(head -1 kept.out)" ] && echo "B and C are shown the same as D: $(head -1 kept.out | cut -c1-60)..."
add_e --key D.key >/dev/null || unsure "adding E"

echo "--- B and C retire A"
others admin rotate --threshold 2 $B $C $D $E --key B.key --key C.key --yes | tail -1
echo "--- A, alone, with the file that he kept"
begin; cp kept.keel "$order"; wait $job; tail -1 out
echo "--- A's signature, with one other"
timeout 15 keel admin invite friend --key E.key --yes || exit 0
echo "BUG: the retired administrator has made himself an administrator again"; exit 1
