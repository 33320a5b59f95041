#!/usr/bin/env python3
"""One stranger or user floods some servers until it is killed, and prints a dot for each connection that it makes.

`flood.py KIND KEY_FILE ADDRESS...`
"""

import os, resource, socket, struct, sys, threading, time
from pathlib import Path

import blake3

sys.path.append(str(Path(__file__).resolve().parent.parent / "bugs"))
from stranger import BULK, Connection, cluster_of, ed25519, frame

CONNECTIONS = 1500  # To each server. A secondary has places for fewer.


def public(key):
    return key.public_key().public_bytes_raw()


def digest(purpose, data):
    return blake3.blake3(data, key=purpose.ljust(32, b"\0")).digest()


def as_user(address, **more):
    """A connection that has shown the user's delegation, and a read of the catalog that it may send again."""
    link, name = ed25519.Ed25519PrivateKey.generate(), b"projects/alpha"
    delegation = public(user) + user.sign(digest(b"keel/pass/1", cluster + public(link)))
    query = bytes(17) + struct.pack("<I", len(name)) + name
    read = frame(b"\1\0" + bytes(8) + delegation + bytes(45) + query + struct.pack("<BH", 0, 5000) + bytes(5))
    connection = Connection(address, cluster, key=link, **more)
    connection.send(read)
    connection.receive(), connection.receive()
    return connection, read


def silent(address):
    return socket.create_connection(address, 5)


def junk(address):
    (connection := Connection(address, cluster)).send(frame(os.urandom(1 + os.urandom(1)[0])) * 20)


def requests(address):
    """Well signed, for a ring that does not exist."""
    key = ed25519.Ed25519PrivateKey.generate()
    request = cluster + public(key) + bytes(36) + b"\2" + bytes(4)
    submit = frame(b"\0\0" + struct.pack("<QQQx", 1, 999, 0) + request + key.sign(digest(b"keel/request/1", request)) + bytes(9) + b"\xff\xff" + bytes(4))
    (connection := Connection(address, cluster)).send(submit * 15)
    return connection


def user_idle(address):
    return as_user(address)[0]


def user_frames(address):
    """Begins a large frame, and never ends it."""
    connection, _ = as_user(address, lane=BULK, timeout=2)
    connection.send(struct.pack("<I", 1_200_000) + bytes(1_100_000))
    time.sleep(0.2)
    return connection


def user_reads(address):
    connection, read = as_user(address, timeout=2)
    connection.send(read * 500)
    time.sleep(0.2)
    return connection


def flood(address):
    held = []
    while True:
        try:
            held = held[-CONNECTIONS // 3 :] + [KINDS[sys.argv[1]](address)]
            os.write(1, b".")
        except (OSError, ValueError):
            time.sleep(0.05)
        time.sleep(0.02 if len(held) > CONNECTIONS // 3 else 0)


KINDS = {kind.__name__: kind for kind in (silent, junk, requests, user_idle, user_frames, user_reads)}
if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    user = ed25519.Ed25519PrivateKey.from_private_bytes(bytes.fromhex(Path(sys.argv[2]).read_text().strip()))
    addresses = [(ip, 7400) for ip in sys.argv[3:]]
    cluster = cluster_of(addresses[0])
    for address in addresses * 3:
        threading.Thread(target=flood, args=(address,)).start()
