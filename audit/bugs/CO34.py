#!/usr/bin/env python3
# marks: timing; needs: root
"""In a recovery, the two nearest spares have full disks (with --hung, hung ones), and two others are sound."""

import json
import os
import shutil
import sys
import time

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
from cluster import Cluster, enter, sh, unsure

enter()
c = Cluster([f"{s}-1" for s in "abcdefgh"], disks=300)
c.enrol("u")
c.must("u", "project", "create", "p", "--faults", "1", "--home", "a")
open("big", "wb").write(os.urandom(2_000_000))
c.must("u", "cp", "big", "keel://p/big")
time.sleep(3)
rings = json.loads(c.k("admin", "status", "--json").stdout)["rings"]
ring = next(r for r in rings if r["faults"] == 1 and r["home"] == "a")
sorted(ring["members"]) == ["a-1", "b-1", "c-1", "d-1"] or unsure("other members")
if "--control" not in sys.argv:
    for n in ("e-1", "f-1"):
        filler = f"fallocate -l {shutil.disk_usage(n).free - 20_000_000} {n}/filler"
        sh(f"fsfreeze -f {n}" if "--hung" in sys.argv else filler)
time.sleep(12)
c.stop("c-1", "d-1")
print(c.k("admin", "status").stdout.split("RING ")[0])
r = c.k(
    "admin",
    "admin",
    "recover",
    "--lost",
    "c-1,d-1",
    "--ring",
    ring["ring"],
    "--yes",
    timeout=int(os.environ.get("WAIT", 75)),
)
print("recover:", r.returncode, r.stdout[-1500:], r.stderr[-1000:])
open("big", "wb").write(os.urandom(1_000_000))
s = c.k("u", "cp", "big", "keel://p/later")
print("save:", s.returncode, s.stderr)
sys.exit(1 if r.returncode or s.returncode else 0)
