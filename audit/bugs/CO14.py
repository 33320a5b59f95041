#!/usr/bin/env python3
# marks: timing; needs: root nft strace
# With --control no read fails.
import glob
import os
import signal
import subprocess as sp
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import keel
from cluster import Cluster, enter, sh, unsure

enter()
control = "--control" in sys.argv
P = ["a-1", "b-1", "c-1", "d-1"]
c = Cluster(P, config='memory_bytes="128MiB"\nthreads=1')
c.enrol("u")
c.must("u", "project", "create", "p", "--home", "a")

p = keel.Keel(profile=c.top + "/u").project("p")
N = 20000  # The map must outgrow the cache.
with ThreadPoolExecutor(48) as pool:
    list(pool.map(lambda i: p.write(f"{i:05}-" + os.urandom(450).hex(), b"", metadata={"m": "x" * 900}), range(N)))
time.sleep(22)
fault = [] if control else ["-e", "inject=pread64,preadv2:error=EIO"]
tracers = []
for n in P:  # Only the reads of the thread that copies the child ring's nodes fail, so this is not CO6.
    thread = [
        t.split("/")[4] for t in glob.glob(f"/proc/{c.p[n].pid}/task/*/comm") if open(t).read() == "store-index\n"
    ] or unsure("no such thread")
    paths = [w for f in glob.glob(f"{c.top}/{n}/data/nodes/0000000001/*[0-9]") for w in ("-P", f)]
    tracers.append(
        sp.Popen(["strace", "-qq", "-o", n + ".trace", *paths, "-e", "trace=pread64,preadv2", *fault, "-p", thread[0]])
    )
time.sleep(1)
print(c.k("admin", "admin", "split", "--at", "p/00010", "--yes", timeout=20).stdout)
time.sleep(4)
for t in tracers:
    t.terminate()
    t.wait()
print(sh("grep -c INJECTED *.trace", False).stdout)
time.sleep(10)
c.stop(*P, g=signal.SIGTERM)
c.start(*P)
time.sleep(20)
r = c.k("u", "ls", "-r", "keel://p")
print("after a clean restart:", r.returncode, r.stdout.count("\n"), "files", r.stderr[:300])
if r.returncode == 0 and r.stdout.count("\n") == N:
    print("RIGHT: every file is there")
    sys.exit(0)
print(c.k("admin", "status", "--full", "100").stdout[:600])
time.sleep(30)
r = c.k("u", "ls", "-r", "keel://p")
if r.returncode == 0 and r.stdout.count("\n") == N:
    print("RIGHT: every file is there again")
    sys.exit(0)
print("BUG: the upper half of the split has lost files for good")
sys.exit(1)
