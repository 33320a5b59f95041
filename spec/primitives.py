"""BLAKE3 and the verification of Ed25519, so that the verifier needs only Python. They are slow, and handle no secret."""

import functools
import hashlib
import struct

IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]
COLUMNS = [(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15)]
DIAGONALS = [(0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)]
CHUNK_START, CHUNK_END, PARENT, ROOT, KEYED = 1, 2, 4, 8, 16
WORD = 0xFFFFFFFF


def compress(chaining, block, counter, flags):
    words = struct.unpack("<16I", block.ljust(64, b"\0"))
    v = [*struct.unpack("<8I", chaining), *IV[:4], counter & WORD, counter >> 32, len(block), flags]
    for _ in range(7):
        for index, (a, b, c, d) in enumerate(COLUMNS + DIAGONALS):
            for word, first, second in [(words[2 * index], 16, 12), (words[2 * index + 1], 8, 7)]:
                v[a] = (v[a] + v[b] + word) & WORD
                v[d] = rotate(v[d] ^ v[a], first)
                v[c] = (v[c] + v[d]) & WORD
                v[b] = rotate(v[b] ^ v[c], second)
        words = [words[index] for index in PERMUTATION]
    return struct.pack("<8I", *(v[index] ^ v[index + 8] for index in range(8)))


def rotate(word, bits):
    return (word >> bits | word << 32 - bits) & WORD


def blake3(data, key=None):
    start, mode = (key, KEYED) if key else (struct.pack("<8I", *IV), 0)

    def subtree(data, first_chunk, root):
        if len(data) > 1024:
            left_chunks = 1 << ((len(data) - 1) // 1024).bit_length() - 1
            left = subtree(data[: left_chunks * 1024], first_chunk, 0)
            right = subtree(data[left_chunks * 1024 :], first_chunk + left_chunks, 0)
            return compress(start, left + right, 0, mode | PARENT | root)
        chaining = start
        for at in range(0, max(len(data), 1), 64):
            flags = (CHUNK_START if at == 0 else 0) | (CHUNK_END | root if at + 64 >= len(data) else 0)
            chaining = compress(chaining, data[at : at + 64], first_chunk, mode | flags)
        return chaining

    return subtree(data, 0, ROOT)


# Points of the curve are in extended coordinates (X, Y, Z, T), as in RFC 8032.
P = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P


def add(one, other):
    a, b = (one[1] - one[0]) * (other[1] - other[0]) % P, (one[1] + one[0]) * (other[1] + other[0]) % P
    c, d = 2 * D * one[3] * other[3] % P, 2 * one[2] * other[2] % P
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % P, g * h % P, f * g % P, e * h % P


def multiply(scalar, point):
    product = (0, 1, 1, 0)
    for bit in bin(scalar)[2:]:
        product = add(product, product)
        if bit == "1":
            product = add(product, point)
    return product


def decode_point(data):
    """None if there is no such point. As ZIP 215 requires, encodings that are not canonical are accepted."""
    sign, y = divmod(int.from_bytes(data, "little"), 2**255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    root = pow(square, (P + 3) // 8, P)
    for x in [root, root * pow(2, (P - 1) // 4, P) % P]:
        if x * x % P == square:
            x = x if x % 2 == sign else -x % P
            return x, y % P, 1, x * y % P
    return None


BASE = decode_point((4 * pow(5, -1, P) % P).to_bytes(32, "little"))


def has_small_order(point):
    x, y, z, _ = multiply(8, point)
    return x == 0 and y == z


# Each order carries the changes of administrators before it, so a long chain repeats its signatures.
@functools.cache
def is_signed(key, message, signature):
    public, commitment, s = decode_point(key), decode_point(signature[:32]), int.from_bytes(signature[32:], "little")
    if not public or not commitment or s >= ORDER:
        return False
    challenge = int.from_bytes(hashlib.sha512(signature[:32] + key + message).digest(), "little") % ORDER
    x, y, z, t = add(commitment, multiply(challenge, public))
    return has_small_order(add(multiply(s, BASE), (-x, y, z, -t)))
