#!/usr/bin/env python3
# marks: timing; needs: root nft strace
# With --control no read fails. HIT=N has only N members fail.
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
c = Cluster(P, config="threads=1")
c.enrol("u")
c.must("u", "project", "create", "p", "--home", "a")
os.mkdir("w")
[open(f"w/{i}", "wb").write(os.urandom(500)) for i in range(500)]
c.must("u", "cp", "-r", "w/", "keel://p/")
time.sleep(12)
c.stop(*P, g=signal.SIGTERM)
c.start(*P)
c.well() or unsure("not well")  # The scrub reads the map 5 s after a start.
fault = [] if control else ["-e", "inject=pread64,preadv2:error=EIO"]
T = [
    sp.Popen(
        [
            "strace",
            "-qq",
            "-f",
            "-o",
            n + ".trace",
            *[w for f in glob.glob(f"{c.top}/{n}/data/nodes/*/*") for w in ("-P", f)],
            "-e",
            "trace=pread64,preadv2",
            *fault,
            "-p",
            str(c.p[n].pid),
        ]
    )
    for n in P[: int(os.environ.get("HIT", 4))]
]
time.sleep(1)
c.k("u", "cp", "--timeout", "2s", "-r", "keel://p/", "early/", timeout=6)
saved = c.k("u", "cp", "--timeout", "3s", "-", "keel://p/new", input="x").returncode == 0
time.sleep(10)
for t in T:
    t.terminate()
    t.wait()
print("failed reads:", sh("grep -c INJECTED *.trace|xargs").stdout, "saved meanwhile:", saved)
c.start(*P)
well = c.well(60)
r = c.k("u", "cp", "-", "keel://p/later", input="x")
print("a minute after the errors ended: well", well, "save", r.returncode)
print(c.k("admin", "status", "--full", "100").stdout[:900])
if well and r.returncode == 0:
    print("RIGHT: the ring has resumed")
    sys.exit(0)
print(sh("for n in ?-1.log; do echo $n; grep -v 'cannot read' $n | tail -n 7; done").stdout)
c.stop(*P, g=signal.SIGTERM)
c.start(*P)
print("after a restart: well", c.well(20))
r = c.k("u", "cp", "-r", "keel://p/", "got/", timeout=30)
print(
    "read",
    r.returncode,
    "diff",
    sh("diff -r -x new -x later w got", False).returncode,
    "new",
    os.path.exists("got/new"),
)
print("BUG: members stay stuck after a passing read error")
sys.exit(1)
