"""Someone with no rights at all, who knows only a server's address."""
import glob, hashlib, hmac, os, re, socket, struct
from cryptography.hazmat.primitives.asymmetric import ed25519, x25519
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

VERSION = 9  # of the messages, as in crates/wire
VOTES, BATCHES, BULK = range(3)

def _vec(width, data): return len(data).to_bytes(width, "big") + data
def _mac(key, data): return hmac.digest(key, data, "sha256")
def _expand(secret, label, context=b"", n=32):
    return _mac(secret, struct.pack(">H", n) + _vec(1, b"tls13 " + label) + _vec(1, context) + b"\1")[:n]

class _Keys:
    def __init__(self, secret):
        self.aead, self.iv, self.count = AESGCM(_expand(secret, b"key", n=16)), _expand(secret, b"iv", n=12), -1
    def nonce(self):
        self.count += 1
        return (int.from_bytes(self.iv, "big") ^ self.count).to_bytes(12, "big")

class Connection:
    """TLS 1.3 with raw Ed25519 keys, and then Keel's greeting and frames."""
    def __init__(self, address, cluster, lane=BATCHES, key=None, server_id=None, stripe=0, timeout=20):
        self.socket, self.plain = socket.create_connection(address, timeout), b""
        key, share = key or ed25519.Ed25519PrivateKey.generate(), x25519.X25519PrivateKey.generate()
        extensions = {43: b"\2\3\4", 10: b"\0\2\0\x1d", 13: b"\0\2\x08\7", 19: b"\1\2", 20: b"\1\2",
                      51: _vec(2, b"\0\x1d" + _vec(2, share.public_key().public_bytes_raw()))}
        extensions = b"".join(struct.pack(">H", kind) + _vec(2, data) for kind, data in extensions.items())
        log = b"\1" + _vec(3, b"\3\3" + os.urandom(32) + b"\0\0\2\x13\1\1\0" + _vec(2, extensions))
        self.socket.sendall(b"\x16\3\1" + _vec(2, log))
        hello = self._record()[1]
        log += hello
        at = hello.index(b"\0\x33\0\x24\0\x1d\0\x20") + 8
        shared = share.exchange(x25519.X25519PublicKey.from_public_bytes(hello[at:at + 32]))
        digest = lambda data: hashlib.sha256(data).digest()
        derived = lambda secret: _expand(secret, b"derived", digest(b""))
        secret = _mac(derived(_mac(bytes(32), bytes(32))), shared)
        ours = _expand(secret, b"c hs traffic", digest(log))
        self.sends, self.receives = _Keys(ours), _Keys(_expand(secret, b"s hs traffic", digest(log)))
        while log[-36:-32] != b"\x14\0\0\x20":
            log += self._open()
        master = _mac(derived(secret), bytes(32))
        later = [_Keys(_expand(master, label, digest(log))) for label in (b"c ap traffic", b"s ap traffic")]
        public = bytes.fromhex("302a300506032b6570032100") + key.public_key().public_bytes_raw()
        mine = b"\x0b" + _vec(3, b"\0" + _vec(3, _vec(3, public) + b"\0\0"))
        signed = b" " * 64 + b"TLS 1.3, client CertificateVerify\0" + digest(log + mine)
        mine += b"\x0f" + _vec(3, b"\x08\7" + _vec(2, key.sign(signed)))
        mine += b"\x14" + _vec(3, _mac(_expand(ours, b"finished"), digest(log + mine)))
        flight = self.seal(mine, b"\x16")
        self.sends, self.receives = later
        who = b"\0" if server_id is None else struct.pack("<BI", 1, server_id)
        self.socket.sendall(flight + self.seal(frame(struct.pack("<H", VERSION) + cluster + bytes([lane, stripe, 0, 0]) + who)))

    def _exactly(self, n):
        data = b""
        while len(data) < n:
            more = self.socket.recv(n - len(data))
            if not more: raise ConnectionError("closed")
            data += more
        return data
    def _record(self):
        head = self._exactly(5)
        body = self._exactly(int.from_bytes(head[3:], "big"))
        return self._record() if head[0] == 20 else (head, body)
    def _open(self):
        head, body = self._record()
        return self.receives.aead.decrypt(self.receives.nonce(), body, head).rstrip(b"\0")[:-1]
    def seal(self, data, kind=b"\x17"):
        out = []
        for at in range(0, len(data), 16000):
            part = data[at:at + 16000] + kind
            head = b"\x17\3\3" + struct.pack(">H", len(part) + 16)
            out += [head, self.sends.aead.encrypt(self.sends.nonce(), part, head)]
        return b"".join(out)
    def send(self, data): self.socket.sendall(self.seal(data))
    def receive(self):
        while len(self.plain) < 4 or len(self.plain) < 4 + int.from_bytes(self.plain[:4], "little"):
            self.plain += self._open()
        end = 4 + int.from_bytes(self.plain[:4], "little")
        body, self.plain = self.plain[4:end], self.plain[end:]
        return body

def frame(body): return struct.pack("<I", len(body)) + body

def cluster_of(address):
    """A server tells its cluster's id to whoever greets it with another."""
    return Connection(address, bytes(32)).receive()[2:]

def servers_of(demo):
    """The address of each server of `keel demo --dir`, by name."""
    found = {}
    for log in glob.glob(f"{demo}/servers/*/server.log"):
        for host, port in re.findall(r"is listening on ([\d.]+):(\d+)", open(log).read()):
            found[log.split("/")[-2]] = (host, int(port))
    return found
