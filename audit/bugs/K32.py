#!/usr/bin/env python3
# marks: timing
"""A lying primary and a lying secondary send frames of 8 MiB, which take about 100 MiB each once they are decoded.
Exits 1 if the secondary that gets them takes more than the 256 MiB that the demo sets it to."""
import contextlib, os, struct, subprocess, sys, threading, time
from stranger import BATCHES, BULK, Connection, cluster_of, ed25519, frame, servers_of

VICTIM, LIARS, SETTING_MIB = "bergen-secondary", ["tokyo-secondary", "tokyo-primary"], 256
RECORDS = 645_000
# An `AdminOrder` that nobody has signed, which publishes empty records of the kind `PolicyOrder`.
ORDER = frame(b"\0\6" + bytes(99) + struct.pack("<I", RECORDS) + (bytes(8) + b"\x0e" + bytes(4)) * RECORDS + bytes(10))
# Whoever sends a server many replies is throttled, and its messages then wait.
REPLY = frame(b"\3" + bytes(8) + b"\6\0")

def peak_mib():
    pid = int(open(f"demo/servers/{VICTIM}/server.pid").read())
    return next(int(line.split()[1]) for line in open(f"/proc/{pid}/status") if line.startswith("VmHWM")) // 1024

def send(connection):
    with contextlib.suppress(OSError):
        connection.send(REPLY * 50 + ORDER * 2)

def attack_as(liar, address, cluster):
    seed = bytes.fromhex(open(f"demo/servers/{liar}/identity.key").read().split()[-1])
    key = ed25519.Ed25519PrivateKey.from_private_bytes(seed)
    me = next(n for n in range(99) if Connection(address, cluster, BULK, key, n, 8).receive() == b"\1")
    held = [Connection(address, cluster, lane, key, me, stripe) for lane in (BATCHES, BULK) for stripe in range(1, 4)]
    for connection in held:
        threading.Thread(target=send, args=[connection], daemon=True).start()
    return held

def inside():
    address, before = servers_of("demo")[VICTIM], peak_mib()
    held = [attack_as(liar, address, cluster_of(address)) for liar in LIARS]
    until = time.monotonic() + 30
    while peak_mib() <= SETTING_MIB and time.monotonic() < until:
        time.sleep(0.5)
    print(f"{len(held)} liars took a secondary from {before} MiB to {peak_mib()} MiB", flush=True)
    os._exit(int(peak_mib() > SETTING_MIB))

if sys.argv[1:] == ["--inside"]:
    inside()
sys.exit(subprocess.run(["keel", "demo", "--dir", "demo", "--", sys.executable, os.path.abspath(__file__), "--inside"]).returncode)
