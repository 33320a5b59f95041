#!/usr/bin/env python3
# marks: timing slow long; needs: root nft
# With --control nothing is damaged. Takes 12 minutes.
import glob
import os
import signal
import sys
import time

from cluster import Cluster, enter, sh

enter()
control = "--control" in sys.argv
P = ["a-1", "b-1", "c-1", "d-1"]
c = Cluster(P, config='threads=1\nscrub_bytes_per_second="100KB"')
c.enrol("u")
c.must("u", "project", "create", "p")  # A large disk, in small.
os.mkdir("w")
[open(f"w/{i}", "wb").write(os.urandom(70000)) for i in range(700)]
c.must("u", "cp", "-r", "w/", "keel://p/")
time.sleep(605)  # Only older versions are challenged.
c.stop("d-1", g=signal.SIGTERM)
for f in [] if control else glob.glob("d-1/data/packs/*"):
    with open(f, "r+b") as o:
        o.write(b"x" * os.path.getsize(f))
c.start("d-1")
wrong = accused = 0
for _ in range(10):
    time.sleep(5)
    s = c.k("admin", "status", "--full", "100")
    ok = c.k("admin", "admin", "ok-to-stop", "a-1")
    health = sh(f"curl -m3 -s 127.0.0.1:{c.port['d-1'] + 1000}/health", False).stdout.strip()
    knows = s.returncode == 8 and "has lost content" in s.stdout
    accused += knows
    wrong += knows and ok.returncode == 0
    print("status", s.returncode, "| accused", knows, "| d-1's health:", health, "| ok-to-stop a-1:", ok.stdout.strip())
packs = b"".join(open(f, "rb").read().strip(b"x") for f in glob.glob("d-1/data/packs/*"))
print(s.stdout, "d-1 has", sum(open(f, "rb").read(64) in packs for f in glob.glob("w/*")), "of 700 files")
if wrong >= 3:
    print("BUG: a member that the others have shown to lack its content counts as a whole copy")
    sys.exit(1)
print("RIGHT")
