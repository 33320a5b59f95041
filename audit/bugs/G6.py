#!/usr/bin/env python3
# marks: timing
"""A user who may only read four projects begins large frames, and never finishes them. Nobody can then save over 8 KiB, in any project.
Usage: G6.py [projects]. With 3 projects, which is the control, the saves go through. Needs `keel` on the path, and the packages of requirements.txt.
Exits 1 if another user's saves time out."""
import os, re, shutil, struct, subprocess, sys, tempfile, time
sys.dont_write_bytecode = True
import blake3
from stranger import Connection, cluster_of, ed25519, frame, servers_of

def keel(command, user=None):
    home = {"KEEL_HOME": os.path.abspath(user)} if user else {}
    return subprocess.run(["keel", *command.split()], capture_output=True, text=True, env=os.environ | home)

def public(key): return key.public_key().public_bytes_raw()
def text(words): return struct.pack("<I", len(words)) + words.encode()

def read(address, ring, query):
    """Opens a connection for the reader, and asks one query. Returns the connection and the answer."""
    link = ed25519.Ed25519PrivateKey.generate()
    delegation = public(reader) + reader.sign(blake3.blake3(cluster + public(link), key=b"keel/pass/1".ljust(32, b"\0")).digest())
    connection = Connection(address, cluster, key=link)
    connection.send(frame(b"\1\0" + bytes(8) + delegation + struct.pack("<Q", ring) + bytes(25) + query + struct.pack("<BH", 0, 5000) + bytes(5)))
    connection.receive()
    return connection, connection.receive()

def begin_frames(connections):
    """Reserves exactly one user's 32 MiB. The first 8 KiB of a frame are free, and its buffer grows to eight times what has arrived."""
    for connection, (length, sent) in zip(connections, [(4 << 20, 512 << 10)] * 8 + [(72 << 10, 64 << 10)]):
        connection.send(struct.pack("<I", length) + bytes(sent))

def save(size):
    open("file", "wb").write(os.urandom(size))
    began, done = time.time(), keel(f"cp --timeout 20 file keel://demo/{size}")
    print(f"  a save of {size} bytes: exit code {done.returncode} after {time.time() - began:.1f} s", flush=True)
    return done.returncode == 0

def inside(projects):
    global cluster, reader
    primaries = [address for name, address in servers_of("demo").items() if name.endswith("-primary")]
    cluster, reader, held = cluster_of(primaries[0]), ed25519.Ed25519PrivateKey.generate(), []
    for name in [f"lab{n}" for n in range(projects)]:
        for command, user in [(f"admin invite {name}", None), (f"login {name}.invite", name), (f"project create {name}", name),
                              (f"share {name} {public(reader).hex()} --right read", name)]:
            keel(command, user).check_returncode()
        time.sleep(1)
        record = read(primaries[0], 0, b"\0" + bytes(16) + text(f"projects/{name}"))[1]
        project = re.search(b"\5(.{16})" + re.escape(text(name)), record, re.S)[1]
        ring = int.from_bytes(project[12:], "little")
        for address in primaries:
            opened = [read(address, ring, b"\5" + project + public(reader)) for _ in range(10)]
            if opened[0][1][9] == 0: held.append([connection for connection, _ in opened])  # only the ring's members answer
    print("before:")
    if not save(20_000): return 2
    for connections in held: begin_frames(connections)
    time.sleep(2)
    for connections in held: connections[9].send(struct.pack("<I", 64 << 10) + bytes(8 << 10))  # takes the overdraft
    # A new command's first frame is charged to the newcomers, whose budget anyone can use up.
    for length, sent in [(4 << 20, 512 << 10)] * 2 + [(24 << 10, 8 << 10)] * 2:
        for address in primaries:
            held.append(Connection(address, cluster))
            held[-1].send(struct.pack("<I", length) + bytes(sent))
        time.sleep(0.5)
    print(f"once a reader of {projects} projects has sent each primary {4 * projects + 1} MiB:")
    return int(not all([save(4_000), save(20_001), save(3_000_000)]))

if sys.argv[1:2] == ["--inside"]:
    try: code = inside(int(sys.argv[2]))
    except Exception as error: print("could not tell:", repr(error), flush=True); code = 2
    os._exit(code)
folder = tempfile.mkdtemp()
try:
    me = [sys.executable, os.path.abspath(__file__), "--inside", (sys.argv[1:] or ["4"])[0]]
    sys.exit(subprocess.run(["keel", "demo", "--dir", "demo", "--", *me], cwd=folder).returncode)
finally:
    shutil.rmtree(folder)
