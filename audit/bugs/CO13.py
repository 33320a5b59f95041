#!/usr/bin/env python3
# marks: timing; needs: root nft strace
# With --control no read fails.
import glob
import os
import signal
import subprocess as sp
import sys
import time

from cluster import Cluster, enter, sh, unsure

enter()
control = "--control" in sys.argv
P = ["a-1", "b-1", "c-1", "d-1"]
c = Cluster(P)
c.enrol("u")
c.must("u", "project", "create", "p")
text = os.urandom(100000).hex()
c.must("u", "cp", "-", "keel://p/x", input=text)
time.sleep(3)
for n in P:
    c.stop(n, g=signal.SIGTERM)
    c.start(n)
    c.well() or unsure("not well")  # The file is now on the disks only.
time.sleep(8)
packs = {n: glob.glob(f"{c.top}/{n}/data/packs/*") for n in P}
fault = [] if control else ["-e", "inject=pread64,preadv2:error=EIO"]
tracers = [
    sp.Popen(
        [
            "strace",
            "-qq",
            "-f",
            "-o",
            n + ".trace",
            *[w for f in packs[n] for w in ("-P", f)],
            "-e",
            "trace=pread64,preadv2",
            *fault,
            "-p",
            str(c.p[n].pid),
        ]
    )
    for n in P
]
time.sleep(1.5)
print("a read during the hiccup:", c.k("u", "cat", "--timeout", "1s", "keel://p/x").returncode)
for t in tracers:
    t.terminate()
    t.wait()
time.sleep(5)
print(sh("grep -H 'is damaged' *.log", False).stdout)
c.start(*P)
time.sleep(3)
r = c.k("admin", "status", "--full", "100")
print("status:", r.returncode, r.stdout.split("\n")[0])
c.stop(*P, g=signal.SIGTERM)
c.start(*P)
time.sleep(20)
r = c.k("u", "cat", "keel://p/x")
print("after a clean restart and a scrub:", r.returncode, r.stderr)
if r.stdout == text:
    print("RIGHT: the file has survived")
    sys.exit(0)
whole = [n for n in P if any(os.path.exists(f) and text.encode() in open(f, "rb").read() for f in packs[n])]
r.returncode == 7 or unsure("the read failed for another reason")
print("BUG: the file is lost, though its bytes are whole on", *whole)
sys.exit(1)
