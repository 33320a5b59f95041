#!/usr/bin/env python3
# marks: timing
"""Frames of 8 MiB that decode to 227 MB each wait for their turn, decoded, and are counted at their size on the wire.
Needs `keel` on the path, 10 GB of free memory, and the packages of requirements.txt.
Exits 1 if a primary (set to 1 GiB) takes over 1.5 GiB, or a secondary (set to 256 MiB) over 384 MiB. `G2.py control` sends frames that do not grow."""
import os, shutil, struct, subprocess, sys, tempfile, threading, time
sys.dont_write_bytecode = True
from stranger import BATCHES, BULK, VOTES, Connection, cluster_of, ed25519, frame, servers_of

def order(is_control):
    """An `AdminOrder` that nobody has signed. It publishes 645,000 `Record::Departure` of 13 bytes, or one `PolicyOrder`."""
    count = 645_000
    records = struct.pack("<I", count) + (bytes(8) + b"\6" + bytes(4)) * count
    if is_control:
        records = struct.pack("<IQBI", 1, 0, 14, 13 * count) + bytes(13 * count)
    return frame(b"\0\6" + bytes(16) + bytes(37) + bytes(4) + bytes(32) + b"\0" + records + bytes(10))

def megabytes(server, field):
    pid = int(open(f"demo/servers/{server}/server.pid").read())
    return next(int(line.split()[1]) for line in open(f"/proc/{pid}/status") if line.startswith(field)) // 1024

def send_on_each(connections, data):
    def send(connection):
        try: connection.send(data)
        except OSError: pass
    for connection in connections:
        threading.Thread(target=send, args=[connection], daemon=True).start()

def watch(who, server, attack):
    before = megabytes(server, "VmHWM")
    held = attack(servers[server])
    time.sleep(12)
    most = megabytes(server, "VmHWM")
    print(f"{who} took {server} from {before} MiB to {most} MiB", flush=True)
    for connection in held: connection.socket.close()
    return most > (1536 if server.endswith("primary") else 384)

def as_stranger(address):
    """A connection is a newcomer's at first, a stranger's after 2 ms of work, and an offender's after a bad message."""
    held = [Connection(address, cluster) for _ in range(12)]
    for connection in held[4:8]:
        connection.send(frame(b"\0\5" + bytes(8)) * 100)  # GetStatus
    for connection in held[8:]:
        connection.send(WRONG_KIND)
    time.sleep(2)
    send_on_each(held, big * 3)
    return held

def as_secondary(address):
    seed = bytes.fromhex(open("demo/servers/tokyo-secondary/identity.key").read().split()[-1])
    key = ed25519.Ed25519PrivateKey.from_private_bytes(seed)
    me = next(n for n in range(99) if Connection(address, cluster, BULK, key, n, 8).receive() == b"\1")
    held = [Connection(address, cluster, lane, key, me, stripe) for lane in (BATCHES, BULK) for stripe in range(1, 7)]
    held[0].send(WRONG_KIND * 200)  # so that it is throttled, and its messages wait
    time.sleep(1)
    send_on_each(held, big * 2)
    return held

WRONG_KIND = frame(b"\3" + bytes(8) + b"\6\0")  # a reply
if sys.argv[1:2] == ["--inside"]:
    try:
        servers, big = servers_of("demo"), order("control" in sys.argv)
        cluster = cluster_of(servers["miami-primary"])
        shown = [watch("a stranger", "miami-primary", as_stranger),
                 watch("one lying secondary", "boston-primary", as_secondary),
                 watch("one lying secondary", "bergen-secondary", as_secondary)]
    except Exception as error:
        print("could not tell:", repr(error)); os._exit(2)
    os._exit(int(any(shown)))
folder = tempfile.mkdtemp()
try:
    me = [sys.executable, os.path.abspath(__file__), "--inside", *sys.argv[1:]]
    sys.exit(subprocess.run(["keel", "demo", "--dir", "demo", "--", *me], cwd=folder).returncode)
finally:
    shutil.rmtree(folder)
