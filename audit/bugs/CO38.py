#!/usr/bin/env python3
# marks: timing slow; needs: root
"""Small files fill four disks of 200 MiB. With --control the saves stop at 120 MB."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
import cluster
from cluster import sh

cluster.enter()
names = ["a-1", "b-1", "c-1", "d-1"]


class Cluster(cluster.Cluster):
    def install(self, names, start=True):
        for n in names:
            sh(f"mv {n} x && mkdir {n} && mount -t tmpfs -o size=200m tmpfs {n} && cp -a x/. {n} && rm -r x")
        super().install(names, start)


c = Cluster(names, config="threads=1")
c.enrol("u")
c.must("u", "project", "create", "ppp", "--home", "a")
os.mkdir("/dev/shm/in")
failures = 0
for i in range(80 if "--control" in sys.argv else 200):
    for j in range(30):
        Path(f"/dev/shm/in/{j}").write_bytes(os.urandom(50_000))
    failures += c.k("u", "cp", "-r", "/dev/shm/in", f"keel://ppp/{i}", "--timeout", 8).returncode != 0
    if failures == 3:
        break
    time.sleep(0.15)
time.sleep(10)
dead = [n for n in names if c.p[n].poll() is not None]
print("stopped by themselves:", dead)
for n in dead:
    print(sh(f"tail -n8 {n}.log | cut -c1-200; du -sk {n}/data/*").stdout)
c.start(*dead)
time.sleep(10)
print("stopped again after a restart:", [n for n in dead if c.p[n].poll() is not None])
sys.exit(1 if any("data is full" in Path(f"{n}.log").read_text() for n in dead) else 2 if dead else 0)
