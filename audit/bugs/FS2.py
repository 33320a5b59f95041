#!/usr/bin/env python3
# marks: timing; needs: root nft
# With --control the second disk is just above its reserve.
import glob
import os
import signal
import sys
import time

from cluster import Cluster, enter, sh, unsure

enter()
control = "--control" in sys.argv
P = ["a-1", "b-1", "c-1", "d-1"]
c = Cluster(P, config="threads=1")
c.enrol("u")
c.must("u", "project", "create", "p")
c.stop("b-1", g=signal.SIGTERM)
for d in "xy":
    sh(f"mkdir {d}; truncate -s 1G {d}.img; mkfs.ext4 -q -m0 {d}.img")
    c.mount(d)
    os.mkdir(d + "/keel")
sh(f"""echo 'content_folders=["{c.top}/x/keel","{c.top}/y/keel"]' >> b-1/server.toml""")
c.start("b-1")
c.well() or unsure("not well")


def save(t, n):
    os.mkdir(t)
    [open(f"{t}/{i}", "wb").write(os.urandom(30000)) for i in range(n)]
    c.must("u", "cp", "-r", t + "/", f"keel://p/{t}/")
    time.sleep(12)


def fill(d, left):
    s = os.statvfs(d)
    sh(f"fallocate -l {(s.f_bavail - int(left * s.f_blocks)) * s.f_frsize} {d}/ballast")


save("first", 10)
used = max(glob.glob("[xy]/keel/packs/*"), key=os.path.getsize)[0]
fill("xy".replace(used, ""), 0.12 if control else 0.09)
fill(used, 0.001)
time.sleep(1)
save("second", 100)
print(sh("df -h x y; tail -n2 b-1.log").stdout)
if c.p["b-1"].poll() is None:
    print("RIGHT: b-1 runs on")
    sys.exit(0)
print("BUG: b-1 wrote one disk full and exited, though its other has some 85 MB free")
sys.exit(1)
