#!/bin/bash
# marks: strict
# `keel admin sign` does not show the voting keys in an order. One administrator, of a threshold of two, puts keys of his own in place
# of the catalog's in a policy for balancing. The second administrator is shown exactly the same text as for the true policy, and signs.
# Needs python3. Exits 1 if the two orders are shown alike and the forged one is signed.

. "$(dirname "$0")/operator.sh"

more_admins=", \"$(keel admin keygen second.key)\"" threshold=2 sites="a b c d"; found {a,b,c,d}-1
keel admin balance set --yes > out 2>&1 & job=$!
for _ in $(seq 50); do order=$(grep -o "$top.*keel" out) && break; sleep 0.2; done; kill $job; cp "$order" true.keel || unsure "no order"
swaps=$(for n in a b c d; do echo "$(grep "^$n-1" cluster.toml | cut -d'"' -f6 | cut -d: -f4):$(keel admin keygen thief-$n.key)"; done)
python3 - $swaps <<'END' || unsure "forging"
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
text = "".join(open("true.keel").read().split()[3:])[:-16]
for old, new in (swap.split(":") for swap in sys.argv[1:]):
    assert old in text; text = text.replace(old, new)
open("forged.keel", "w").write(f"keel orders 1\n{text}{blake3(bytes.fromhex(text))[:8].hex()}\n")
END
KEEL_HOME=$top/second keel login keel-servers/founding.keel --site b >/dev/null
for it in true forged; do KEEL_HOME=$top/second keel admin sign $it.keel --key second.key --yes | tee $it.out | cut -c1-400; done
grep -q '^Signed' forged.out && [ "$(head -1 true.out)" = "$(head -1 forged.out)" ] || exit 0
echo "BUG: the forged policy, under which the thief's four keys decide every ring's members, was shown as the true one"; exit 1
