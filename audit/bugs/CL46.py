#!/usr/bin/env python3
# marks: strict; needs: root
import json
import os
import re
import sys
import time

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
from cluster import Cluster, enter, sh, unsure

enter()
control = "--control" in sys.argv
c = Cluster(["a-1", "b-1", "c-1", "d-1"])
c.enrol("una")
c.must("una", "project", "create", "lab")
rings = {}
for at in "fkpu":
    split = c.k("admin", "admin", "split", "--at", f"lab/{at}", "--yes")
    rings[at] = re.search(r"split: ring (\S+)", split.stdout + split.stderr)[1]
spares = ["a-2", "b-2", "c-2", "d-2"]
c.prepare(spares)
c.must("admin", "admin", "add", "cluster.toml", "--yes")
c.install(spares)
c.well()
c.must("admin", "admin", "rebalance", "--yes")
status = json.loads(c.k("admin", "status", "--full", "100", "--json").stdout)
members = {ring["ring"]: set(ring["members"]) for ring in status["rings"]}
apart = [at for at, ring in rings.items() if not members[ring] & members["1"]] or unsure("no ring is elsewhere")
c.must("una", "cp", "-", f"keel://lab/{apart[0]}/a", input="a")
c.must("una", "mount", "--background", f"keel://lab/{apart[0]}", "m")
if not control:
    c.stop(*sorted(members["1"])[:2])
time.sleep(3)
sh("echo 1 > m/n && sync m/n")
moved = sh("mv m/n m/n2", False)
print(moved.stderr or "RIGHT")
sys.exit(1 if moved.returncode else 0)
