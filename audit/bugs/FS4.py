#!/usr/bin/env python3
# marks: timing; needs: root nft strace
# With --control no read fails.
import glob
import shutil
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
c.must("u", "cp", "-", "keel://p/x", input="old")
time.sleep(22)
shutil.copytree("u", "other")
c.must("u", "cp", "-", "keel://p/x", input="precious")
c.stop(*P)
for n in P:  # At this start, the first two reads of the map of ring 1 fail. No byte on the disk changes.
    paths = [w for f in glob.glob(f"{c.top}/{n}/data/nodes/0000000001/*[0-9]") for w in ("-P", f)] or unsure("no map")
    fault = [] if control else ["-e", "inject=pread64:error=EIO:when=1..2"]
    c.p[n] = sp.Popen(
        [
            "strace",
            "-D",
            "-qq",
            "-o",
            n + ".trace",
            *paths,
            "-e",
            "trace=pread64,preadv2",
            *fault,
            "keel",
            "serve",
            f"{c.top}/{n}",
        ],
        stderr=open(n + ".log", "a"),
    )
time.sleep(5)
c.start(*P)
time.sleep(15)  # A server that has ended is started again, as systemd would.
print(sh("grep -c INJECTED *.trace; grep -h 'is damaged' a-1.log", False).stdout)
r = c.k("other", "cat", "keel://p/x")
print("cat:", r.returncode, r.stdout, r.stderr)
if r.stdout == "precious":
    print("RIGHT: the ring has come back")
    sys.exit(0)
print(c.k("admin", "status", "--full", "100").stdout[:400])
r = c.k("admin", "admin", "recover", "--yes", timeout=100)
print("recover:", r.returncode, r.stdout[:1500], r.stderr[-600:])
c.stop(*P, g=signal.SIGTERM)
c.start(*P)
c.well(15)
r = c.k("other", "cat", "keel://p/x")
print("cat after a restart:", r.returncode, r.stdout, r.stderr, "set aside:", glob.glob("*/data/set-aside/*"))
if r.stdout == "precious":
    print("BUG: the ring stayed stopped until a restart, though nothing is lost")
    sys.exit(1)
print("BUG: confirmed saves are gone")
sys.exit(1)
