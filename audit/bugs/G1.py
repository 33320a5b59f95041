#!/usr/bin/env python3
# marks: timing slow
"""A stranger who sends each primary 20 kB a second stops the repairs of the balancing policy, and `keel admin replace`.
Usage: G1.py [policy|replace]. Needs `keel` on the path, and the packages of requirements.txt.
Exits 1 if the job fails beside the stranger and works once the stranger has left."""
import json, os, resource, shutil, struct, subprocess, sys, tempfile, time
sys.dont_write_bytecode = True
import blake3
from stranger import Connection, cluster_of, ed25519, frame, servers_of

CONNECTIONS = 2000  # to each primary; a server closes none of the first 2,048

def keel(command, patience):
    began = time.time()
    try:
        done = subprocess.run(["keel", *command.split()], capture_output=True, text=True, timeout=patience)
        code, said = done.returncode, done.stdout + done.stderr
    except subprocess.TimeoutExpired:
        code, said = None, ""
    return code, said, time.time() - began

def kill(sites):
    for site in sites:
        os.kill(int(open(f"demo/servers/{site}-primary/server.pid").read()), 9)

def stand_in_line(dead):
    """Each connection sends a few well signed requests of 208 bytes, for a ring that does not exist."""
    primaries = [address for name, address in servers_of("demo").items()
                 if name.endswith("-primary") and name.split("-")[0] not in dead]
    cluster, key, held = cluster_of(primaries[0]), ed25519.Ed25519PrivateKey.generate(), []
    share_nothing = cluster + key.public_key().public_bytes_raw() + bytes(36) + b"\2" + bytes(4)
    signature = key.sign(blake3.blake3(share_nothing, key=b"keel/request/1".ljust(32, b"\0")).digest())
    submit = frame(b"\0\0" + struct.pack("<QQQ", 1, 999, 0) + share_nothing + signature + bytes(9))
    for _ in range(CONNECTIONS):
        for address in primaries:
            held.append(Connection(address, cluster))
            held[-1].send(submit * 15)  # a server takes 100 a second, so these last for five minutes
    return held

def replace(patience):
    code, said, took = keel("admin replace singapore-primary --yes", patience)
    print(f"  exit code {code} after {took:.0f} s:", " | ".join(said.strip().splitlines()[-2:]), flush=True)
    return code == 0

def is_repaired(patience):
    began = time.time()
    while time.time() < began + patience:
        if " done" in keel("admin balance show", 30)[1].lower():
            print(f"  the first seat was replaced after {time.time() - began:.0f} s", flush=True)
            return True
        time.sleep(2)
    print(f"  no seat was replaced in {patience} s", flush=True)
    return False

def inside(job):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    dead, works = ["singapore"], is_repaired if job == "policy" else replace
    if job == "policy":
        # A few quick surveys stand for the first minutes of a policy, after which its connections are no newcomers.
        if keel("admin balance set --period 1s --yes", 30)[0] != 0: return 2
        time.sleep(25)
        if keel("admin balance set --period 10s --replace-after 10s --yes", 30)[0] != 0: return 2
    held = stand_in_line(dead)
    kill(dead)
    print("beside the stranger:", flush=True)
    if works(140): return 0
    for connection in held: connection.socket.close()
    time.sleep(2)
    print("once the stranger has left:", flush=True)
    return 1 if works(70) else 2

if sys.argv[1:2] == ["--inside"]:
    try: sys.exit(inside(sys.argv[2]))
    except Exception as error: print("could not tell:", repr(error)); sys.exit(2)
folder = tempfile.mkdtemp()
try:
    me = [sys.executable, os.path.abspath(__file__), "--inside", (sys.argv[1:] or ["policy"])[0]]
    sys.exit(subprocess.run(["keel", "demo", "--dir", "demo", "--", *me], cwd=folder).returncode)
finally:
    shutil.rmtree(folder)
