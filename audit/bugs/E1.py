#!/usr/bin/env python3
# marks: timing
"""A founding.keel carries the true founding document, and so shows the true cluster's id, but its unsigned amendments
replace every ring and server with the sender's own. Exits 1 if the bug shows."""
import json, os, random, re, shutil, struct, subprocess, sys, tempfile, time

if "INSIDE" not in os.environ:
    os.execvpe("keel", ["keel", "demo", "--", sys.executable, os.path.abspath(__file__)], {**os.environ, "INSIDE": "1"})
TRUE = os.environ["KEEL_HOME"]

def keel(home, *args, data=None, check=True):
    done = subprocess.run(["keel", *args], env={**os.environ, "KEEL_HOME": home}, input=data, capture_output=True, timeout=40)
    if check and done.returncode:
        print("cannot tell: keel", *args, done.stderr.decode()); sys.exit(2)
    return done.stdout.decode() if check else done

def read(path): return bytes.fromhex("".join(open(path).read().split()[3:]))[:-8]
def write(path, body):   # a small file's root is the BLAKE3 of its bytes, which is a document's checksum
    keel(TRUE, "cp", "-", "keel://demo/scratch", data=body)
    checksum = json.loads(keel(TRUE, "stat", "--json", "keel://demo/scratch"))["root"][:16]
    open(path, "w").write(f"keel cluster 1\n{body.hex()}{checksum}\n")

def records(founding):
    """A founding document's administrators, sites, servers and rings, each as a catalog record, and its length."""
    at, out = 0, []
    def skip(n): nonlocal at; at += n
    def count(): skip(4); return struct.unpack_from("<I", founding, at - 4)[0]
    def record(tag, parse): start = at; parse(); out.append(bytes([tag]) + founding[start:at])
    skip(count() + 8)
    record(0, lambda: skip(count() * 32 + 1))
    for _ in range(count()): record(1, lambda: (skip(2), skip(count()), skip(count() * 4)))
    for _ in range(count()): record(2, lambda: (skip(4), skip(count() + 3), skip(count() + 32)))
    for _ in range(count()): record(3, lambda: (skip(9), skip(count() * 70)))
    return out, at

work, servers = tempfile.mkdtemp(), []
os.chdir(work)
try:
    true_id = json.loads(keel(TRUE, "whoami", "--json"))["cluster"]
    # Mallory has a copy of founding.keel, as every user does, and nothing else. She makes keys for eight servers of her own.
    sites = [f"site{n}" for n in range(8)]
    admin = re.search("[0-9a-f]{64}", keel("mallory", "admin", "keygen", "mallory.key"))[0]
    host, lines = f"127.{random.randint(1, 250)}.{random.randint(1, 250)}.1", []
    for n, site in enumerate(sites):
        key = max(re.findall(r"[0-9a-zA-Z:_-]{64,}", keel("mallory", "admin", "prepare", site)), key=len)
        lines.append(f'{site}-1 = {{ site = "{site}", address = "{host}:{17400 + n}", key = "{key}" }}')
    trips = [f"{site} = {{ {', '.join(f'{to} = 30' for to in sites[n + 1:])} }}" for n, site in enumerate(sites)]
    open("cluster.toml", "w").write("\n".join(['name = "x"', f'administrators = ["{admin}"]', "threshold = 1", "[sites]", *trips, "[servers]", *lines]))
    keel("mallory", "admin", "init", "cluster.toml", "--yes")
    true = read(f"{TRUE}/founding.keel")
    hers, true_rings = records(read("keel-servers/founding.keel"))[0], [it for it in records(true)[0] if it[0] == 3]
    amendments = [it for it in hers if it[0] == 2]                        # her servers, in place of the first eight
    amendments += [b"\6" + struct.pack("<I", n) for n in range(8, 16)]    # the other true servers have "departed"
    catalog, *rings = [it for it in hers if it[0] == 3]
    alike = lambda ring: next(it for it in rings if (it[10:14], it[18:20]) == (ring[10:14], ring[18:20]))
    amendments += [catalog] + [ring[:9] + alike(ring)[9:] for ring in true_rings[1:]]   # her members, in every ring
    write("forged.keel", true[:records(true)[1]] + struct.pack("<I", len(amendments)) + b"".join(amendments))
    for site in sites:
        shutil.copy("forged.keel", f"{site}/founding.keel"); open(f"{site}/server.toml", "w").close()
        servers.append(subprocess.Popen(["keel", "serve", "--exit-with-parent", site], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL))
    time.sleep(3)
    # The victim pins the cluster with that file, and compares the id with the true one, as operations.md says.
    os.mkdir("vic"); shutil.copy(f"{TRUE}/user.key", "vic")
    login = keel("vic", "login", "forged.keel", "--site", "hamburg", check=False)
    print(login.stdout.decode(), login.stderr.decode(), f"The true cluster's id is {true_id}.", sep="")
    listed = keel("vic", "project", "ls", check=False)
    if login.returncode or listed.returncode or b"demo" in listed.stdout:
        print("the forged amendments were not believed"); sys.exit(0)
    print("BUG: a fresh, verified `keel project ls` lists nothing, though the true cluster has the project demo")

    # He is an administrator, so he invites Ada. Her invitation carries the amendments on.
    keel("vic", "admin", "invite", "ada", "--yes"); print(keel("ada", "login", "ada.invite"), end="")
    if json.loads(keel("ada", "whoami", "--json"))["cluster"] == true_id and "ada" not in keel(TRUE, "admin", "users").split():
        print("BUG: under the true cluster's id, Ada holds a certificate for an update that no true server has seen")
    # `keel login` also writes the amendments into a profile that was sound before.
    keel(TRUE, "back-up-key", "old.key"); keel("old", "login", "--backup", "old.key"); keel("old", "login", "forged.keel", "--site", "hamburg")
    print("a profile that was sound, after `keel login forged.keel`:", keel("old", "cat", "keel://demo/scratch", check=False).stderr.decode(), end="")
    sys.exit(1)
except Exception as error:
    print("cannot tell:", repr(error)); sys.exit(2)
finally:
    for server in servers: server.kill(); server.wait()
    shutil.rmtree(work)
