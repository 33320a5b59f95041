#!/usr/bin/env python3
# marks: timing
"""One enrolled user, who may also read ten other people's projects, takes all of a server's places for clients with idle connections.
Usage: G7.py [projects]. With 1 project, which is the control, others still get in. Needs `keel` on the path, 4,000 open files, and the packages of requirements.txt.
Exits 1 if most new connections are refused. It takes the 1,152 places of a secondary of the demo. A primary has more, under the same rule."""
import os, re, resource, shutil, struct, subprocess, sys, tempfile, time
sys.dont_write_bytecode = True
import blake3
from stranger import Connection, cluster_of, ed25519, frame, servers_of

def keel(command, user=None):
    home = {"KEEL_HOME": os.path.abspath(user)} if user else {}
    return subprocess.run(["keel", *command.split()], capture_output=True, text=True, env=os.environ | home)

def public(key): return key.public_key().public_bytes_raw()
def text(words): return struct.pack("<I", len(words)) + words.encode()

def read(address, reader, ring, query):
    """Opens a connection for this user, and asks one query. Returns the connection and the answer."""
    link = ed25519.Ed25519PrivateKey.generate()
    delegation = public(reader) + reader.sign(blake3.blake3(cluster + public(link), key=b"keel/pass/1".ljust(32, b"\0")).digest())
    connection = Connection(address, cluster, key=link)
    connection.send(frame(b"\1\0" + bytes(8) + delegation + struct.pack("<Q", ring) + bytes(25) + query + struct.pack("<BH", 0, 5000) + bytes(5)))
    return connection, connection.receive() if connection.receive() == b"\1" else None

def found(name, readers):
    """Enrols a user, who creates a project and lets these keys read it. Returns the project's id."""
    steps = [(f"admin invite {name}", None), (f"login {name}.invite", name), (f"project create {name}", name)]
    for command, user in steps + [(f"share {name} {public(key).hex()} --right read", name) for key in readers]:
        keel(command, user).check_returncode()
    time.sleep(1)
    record = read(server, readers[0], 0, b"\0" + bytes(16) + text(f"projects/{name}"))[1]
    return re.search(b"\5(.{16})" + re.escape(text(name)), record, re.S)[1]

def hold(held, key, project):
    try: connection, answer = read(server, key, int.from_bytes(project[12:], "little"), b"\5" + project + public(key))
    except OSError: return
    if answer: held.append(connection.socket)

def is_open(socket):
    socket.setblocking(False)
    try: return socket.recv(4096) != b""
    except BlockingIOError: return True
    except OSError: return False

def inside(projects):
    global cluster, server
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    server = servers_of("demo")["hamburg-secondary"]
    cluster, (user, *guests) = cluster_of(server), [ed25519.Ed25519PrivateKey.generate() for _ in range(11)]
    own, others, held = found("own", guests), [found(f"lab{n}", [user]) for n in range(projects)], []
    for n in range(1000): hold(held, guests[n % 10], own)
    for n in range(4000):
        hold(held, user, others[n % projects])
        if n % 500 == 499: held = [socket for socket in held if is_open(socket)]
    refused = 0
    for _ in range(100):
        refused += Connection(server, cluster).receive() == b"\0\3"
        hold(held, user, others[_ % projects])
    print(f"the user holds {sum(map(is_open, held))} connections, and {refused} of 100 new clients were refused")
    print(*[line for line in keel("doctor").stdout.splitlines() if "hamburg-secondary" in line], flush=True)
    return int(refused > 50)

if sys.argv[1:2] == ["--inside"]:
    try: code = inside(int(sys.argv[2]))
    except Exception as error: print("could not tell:", repr(error), flush=True); code = 2
    os._exit(code)
folder = tempfile.mkdtemp()
try:
    me = [sys.executable, os.path.abspath(__file__), "--inside", (sys.argv[1:] or ["10"])[0]]
    sys.exit(subprocess.run(["keel", "demo", "--dir", "demo", "--", *me], cwd=folder).returncode)
finally:
    shutil.rmtree(folder)
