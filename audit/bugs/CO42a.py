#!/usr/bin/env python3
# marks: timing; needs: root
"""Each sync of one member's uploads takes 18 s, and another is stopped with leave. With --control no disk is slow."""

import atexit
import os
import pathlib
import subprocess as sp
import sys
import time

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
import cluster

cluster.enter()
c = cluster.Cluster(["a-1", "b-1", "c-1", "d-1"])
c.enrol("una")
c.must("una", "project", "create", "ppp", "--home", "a")
if "--control" not in sys.argv:
    slow = ["-etrace=fdatasync", "-einject=fdatasync:delay_enter=18000000"]
    threads = pathlib.Path(f"/proc/{c.p['a-1'].pid}/task").iterdir()
    writer = next(it.name for it in threads if (it / "comm").read_text().lower().startswith("store-chunks"))
    tracer = sp.Popen(["strace", "-qq", "-o", os.devnull, *slow, "-p", writer])
    atexit.register(tracer.kill)
for _ in range(60):
    c.must("una", "cp", "-", "keel://ppp/f", input=os.urandom(1 << 19).hex())
    time.sleep(1)
for _ in range(10):  # The manual's loop.
    if c.k("admin", "admin", "ok-to-stop", "b-1").returncode == 0:
        break
    time.sleep(2)
else:
    sys.exit(0)
print("ok-to-stop exits with 0")
c.stop("b-1", g=15)
end, codes = time.time() + 90, []
while time.time() < end:
    for command in (["cp", "-"], ["cat"]):
        began = time.time()
        codes.append(c.k("una", *command, "keel://ppp/f", input=os.urandom(1 << 19).hex()).returncode)
        if time.time() - began > 2:
            print(f"{command[0]} exits with {codes[-1]} after {time.time() - began:.0f} s")
    time.sleep(1)
sys.exit(1 if 5 in codes else 0)
