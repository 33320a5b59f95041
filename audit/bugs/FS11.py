#!/usr/bin/env python3
# marks: timing; needs: root
"""CO29, with a survivor whose disk is 91% full. With --control it is 85% full."""

import glob
import json
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
import cluster

cluster.enter()
control = "--control" in sys.argv


class Cluster(cluster.Cluster):
    def install(self, names, start=True):
        cluster.sh("mv a-1 x && mkdir a-1")
        cluster.sh("mount -t tmpfs -o size=400m tmpfs a-1 && cp -a x/. a-1")
        super().install(names, start)


primaries = ["a-1", "b-1", "c-1", "d-1", "b-2", "c-2", "d-2"]
c = Cluster([*primaries, "a-s", "c-s"], config="threads=1")
c.enrol("una")
c.must("una", "project", "create", "ppp", "--home", "a")
c.must("una", "project", "set", "ppp", "--keep-versions", "0", "--yes")
want = os.urandom(100).hex()
saved = json.loads(c.must("una", "cp", "-", "keel://ppp/f", "--json", input=want))
ring = saved["certificate"]["ring"]
rings = json.loads(c.k("admin", "status", "--json").stdout)["rings"]
members = next(r["members"] for r in rings if r["ring"] == ring)
lost = [n for n in members if n != "a-1"]
time.sleep(3)
c.stop("a-1", g=15)
c.must("una", "cp", "-", "keel://ppp/f", "--yes", input="later")
time.sleep(14)
c.stop(*lost)
disk, left = os.statvfs("a-1"), (60 if control else 36) << 20
cluster.sh(f"fallocate -l {disk.f_bavail * disk.f_frsize - left} a-1/filler")
c.start("a-1")
c.must("admin", "admin", "recover", "--lost", ",".join(lost), "--yes", timeout=400)
c.k("una", "accept-loss")
reads = [c.k("una", "cat", "keel://ppp/f", *more) for more in ([], ["--version", "1"])]
for r in reads:
    print(r.returncode, r.stderr.strip())
os.remove("a-1/filler")
time.sleep(10)
aside = want.encode() in {Path(f).read_bytes() for f in glob.glob("*/data/set-aside/*/*")}
collected = Path("a-1.log").read_text().count("chunk_collected")
print("set aside:", aside, "; chunks that the survivor has collected:", collected)
sys.exit(0 if aside or any(r.returncode == 0 for r in reads) else 1)
