#!/usr/bin/env python3
# marks: timing
"""An enrolled user waits among strangers. Her save without the right is refused at once, and beside a stranger's requests it gets no answer.
Exits 1 if it then ends with exit code 5."""
import os, resource, struct, subprocess, sys
import blake3
from stranger import Connection, cluster_of, ed25519, frame, servers_of

def keel(command, user=None):
    home = {"KEEL_HOME": os.path.abspath(user)} if user else {}
    return subprocess.run(["keel", *command.split()], input="x", capture_output=True, text=True, env=os.environ | home)

def stand_in_line():
    """Each connection leaves a few well signed requests, for a ring that does not exist."""
    primaries = [address for name, address in servers_of("demo").items() if name.endswith("-primary")]
    cluster, key = cluster_of(primaries[0]), ed25519.Ed25519PrivateKey.generate()
    request = cluster + key.public_key().public_bytes_raw() + bytes(36) + b"\2" + bytes(4)
    signature = key.sign(blake3.blake3(request, key=b"keel/request/1".ljust(32, b"\0")).digest())
    submit = frame(b"\0\0" + struct.pack("<QQQ", 1, 999, 0) + request + signature + bytes(9))
    for address in primaries * 1000:
        (connection := Connection(address, cluster)).send(submit * 15)
        yield connection

def inside():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    save = lambda: keel("--timeout 8 cp - keel://demo/a", "una")
    if keel("admin invite una --yes").returncode or keel("login una.invite", "una").returncode or save().returncode != 6:
        return 2
    held = list(stand_in_line())
    tries = [save() for _ in range(3)]
    print(f"beside {len(held)} connections, the saves exit with {[done.returncode for done in tries]}: {tries[-1].stderr}")
    return int(any(done.returncode == 5 for done in tries))

if sys.argv[1:] == ["--inside"]:
    sys.exit(inside())
sys.exit(subprocess.run(["keel", "demo", "--dir", "demo", "--", sys.executable, os.path.abspath(__file__), "--inside"]).returncode)
