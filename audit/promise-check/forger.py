"""What a thief of servers needs: it answers under a server's key, signs votes, requests and orders, and opens wrapped keys."""

import contextlib, ctypes, hashlib, os, re, socket, struct, sys, threading
from pathlib import Path

import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric import ed25519, x25519
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from flood import digest, public
from stranger import Connection, _expand, _Keys, _mac, _vec, frame
from world import each, now

sys.path.append(str(Path(__file__).resolve().parents[2] / "spec"))
from verify_certificate import Invalid, Reader, look_up, record_in

u32, u64, u128 = (lambda n, width=width: n.to_bytes(width, "little") for width in (4, 8, 16))
blob = lambda data: u32(len(data)) + data
many = lambda items: u32(len(items)) + b"".join(items)
RULES = u32(3) + u64(0)  # The ruleset of a new cluster, and its first era.
micros = lambda later=0: u64(int((now() + later) * 1e6))


def key_in(path):
    return ed25519.Ed25519PrivateKey.from_private_bytes(bytes.fromhex(Path(path).read_text().strip()))


def document(path, kind):
    return Reader(bytes.fromhex("".join(Path(path).read_text().split()[3:]))).read(kind)


def delegation(cluster, user, link):
    return public(user) + user.sign(digest(b"keel/pass/1", cluster + link))


class Accepted(Connection):
    """The server's end of the handshake that `Connection` begins."""

    def __init__(self, accepted, key):
        self.socket, self.plain, share, sha = accepted, b"", x25519.X25519PrivateKey.generate(), lambda data: hashlib.sha256(data).digest()
        first = self._record()[1]
        reply = lambda random, key_share: b"\2" + _vec(3, b"\3\3" + random + first[38 : 39 + first[38]] + b"\x13\1\0" + _vec(2, b"\0\x2b\0\2\3\4\0\x33" + _vec(2, b"\0\x1d" + key_share)))
        accepted.sendall(b"\x16\3\3" + _vec(2, retry := reply(sha(b"HelloRetryRequest"), b"")))  # It asks for plain X25519.
        log = b"\xfe" + _vec(3, sha(first)) + retry + self._record()[1]
        at, hello = log.rindex(b"\0\x1d\0\x20") + 4, reply(os.urandom(32), _vec(2, share.public_key().public_bytes_raw()))
        derived = lambda secret: _expand(secret, b"derived", sha(b""))
        secret = _mac(derived(_mac(bytes(32), bytes(32))), share.exchange(x25519.X25519PublicKey.from_public_bytes(log[at : at + 32])))
        log += hello
        ours = _expand(secret, b"s hs traffic", sha(log))
        self.sends, self.receives = _Keys(ours), _Keys(_expand(secret, b"c hs traffic", sha(log)))
        mine = b"\x08" + _vec(3, _vec(2, b"\0\x13\0\1\2\0\x14\0\1\2")) + b"\x0d" + _vec(3, b"\0" + _vec(2, b"\0\x0d\0\4\0\2\x08\7"))
        mine += b"\x0b" + _vec(3, b"\0" + _vec(3, _vec(3, bytes.fromhex("302a300506032b6570032100") + public(key)) + b"\0\0"))
        mine += b"\x0f" + _vec(3, b"\x08\7" + _vec(2, key.sign(b" " * 64 + b"TLS 1.3, server CertificateVerify\0" + sha(log + mine))))
        mine += b"\x14" + _vec(3, _mac(_expand(ours, b"finished"), sha(log + mine)))
        accepted.sendall(b"\x16\3\3" + _vec(2, hello) + self.seal(mine, b"\x16"))
        theirs = b""
        while theirs[-36:-32] != b"\x14\0\0\x20":
            theirs += self._open()
        self.receives, self.sends = (_Keys(_expand(_mac(derived(secret), bytes(32)), label, sha(log + mine))) for label in (b"c ap traffic", b"s ap traffic"))
        self.peer, self.hello = theirs[23:55], self.receive()


def in_background(job, *args):
    """It ends when its connection does."""
    def run():
        with contextlib.suppress(OSError, InvalidTag):
            job(*args)

    threading.Thread(target=run, daemon=True).start()


def impersonate(server, serve):
    """Takes the server's port, and gives each connection to `serve`. The server itself goes on at port 7402."""
    def listen(_):
        ctypes.CDLL(None).setns(os.open(f"/run/netns/{server.name}", os.O_RDONLY), 0)  # Of this thread alone.
        return socket.create_server((server.ip, 7400), backlog=500)

    def handle(accepted):
        with accepted:
            accepted.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            serve(Accepted(accepted, key))

    def accept():
        while True:
            in_background(handle, listener.accept()[0])

    server.stop()
    (config := server.folder / "server.toml").write_text(f'listen = "{server.ip}:7402"\n' + re.sub("(?m)^listen.*", "", config.read_text()))
    (listener,), key = each(listen, [0]), key_in(server.folder / "identity.key")
    server.start(), in_background(accept)


def send(cluster, user, servers, *messages):
    """Sends the messages to each server on a connection that has shown the user's delegation, and gives the connections."""
    link = ed25519.Ed25519PrivateKey.generate()
    read = b"\1\0" + bytes(8) + delegation(cluster, user, public(link)) + bytes(45) + bytes(17) + blob(b"projects/p") + struct.pack("<BH", 0, 5000) + bytes(5)

    def one(server):
        connection = Connection((server.ip, 7400), cluster, key=link)
        connection.send(frame(read)), connection.receive(), connection.receive()
        connection.send(b"".join(map(frame, messages)))
        return connection

    return each(one, servers)


def submit(cluster, author, ring, key, op):
    request = cluster + public(author) + micros(60) + os.urandom(8) + key + op
    return b"\0\0" + u64(1) + u64(ring) + u64(0) + b"\0" + request + author.sign(digest(b"keel/request/1", request)) + bytes(9) + b"\xff\xff" + bytes(4)


def voting_key(server, wanted):
    """Finds the secret half in the server's log."""
    for path in sorted((server.data / "log").rglob("*")):
        head = path.read_bytes()[:20_000] if path.is_file() else b""
        for seed in (head[at : at + 32] for at in range(len(head) - 31)):
            if seed.count(0) < 5 and public(key := ed25519.Ed25519PrivateKey.from_private_bytes(seed)) == wanted:
                return key
    raise LookupError(f"no voting key in the log of {server.name}")


def certify(voters, cluster, ring, epoch, height, span, root, successors=None, term=None):
    """A certificate of a new header, by the voting keys that `voters` has for some servers' ids."""
    handover = (b"\3" + digest(b"keel/successors/1", many(successors)) if successors else b"\2") + RULES + (os.urandom(8) if term is None else u64(term))
    header = cluster + u64(ring) + span + u64(epoch) + u64(height) + os.urandom(32) + micros() + os.urandom(32) + root + handover + u64(height)
    statement = cluster + u64(ring) + u64(epoch) + b"\0\1" + u64(1000) + u64(height) + digest(b"keel/head/1", header)
    leaf = digest(b"keel/list/leaf/1", digest(b"keel/statement/1", statement))
    return b"\1" + u64(1000) + header + many([u32(server) + u32(0) + key.sign(leaf) for server, key in sorted(voters.items())])


def unwrapped_keys(user, project, heard):
    """Each generation of a private project's key that is wrapped for this user anywhere in those bytes. It follows RFC 9180."""
    secret, keys = x25519.X25519PrivateKey.from_private_bytes(hashlib.sha512(user.private_bytes_raw()).digest()[:32]), {}
    kem, suite = b"HPKE-v1KEM\0\x20", b"HPKE-v1HPKE\0\x20\0\1\0\2"
    expand = lambda key, of, label, info, n: _mac(key, n.to_bytes(2, "big") + of + label + info + b"\1")[:n]
    for wrapped in set(re.findall(b"(?s)(?=" + re.escape(public(user)) + b"[\0\1\2](.{80}))", heard)):
        for generation in range(10):
            with contextlib.suppress(InvalidTag, ValueError):
                shared = _mac(b"", kem + b"eae_prk" + secret.exchange(x25519.X25519PublicKey.from_public_bytes(wrapped[:32])))
                shared = _mac(expand(shared, kem, b"shared_secret", wrapped[:32] + secret.public_key().public_bytes_raw(), 32), suite + b"secret")
                info = blob(b"keel/wrapped-key/1") + u128(project) + u32(generation) + public(user)
                context = b"\0" + _mac(b"", suite + b"psk_id_hash") + _mac(b"", suite + b"info_hash" + info)
                keys[generation] = AESGCM(expand(shared, suite, b"key", context, 32)).decrypt(expand(shared, suite, b"base_nonce", context, 12), wrapped[32:], b"")
    return keys


def decrypted_marks(keys, heard):
    """The marks near the start of every chunk in those bytes that one of the keys opens. Generation 0 is too like padding to search for."""
    marks = set()
    for generation, secret in keys.items():
        for found in {*re.findall(b"(?s)(?=" + re.escape(u32(generation)) + b"(.{96}))", heard)} if generation else ():
            key = blake3.blake3(blob(b"cipher") + u32(generation) + found[:16], key=secret).digest()
            marks.update(re.findall(rb"MARK<(\w+)>", Cipher(algorithms.AES(key), modes.CTR(bytes(15) + b"\2")).decryptor().update(found[16:])))
    return {mark.decode() for mark in marks}
