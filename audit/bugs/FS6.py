#!/usr/bin/env python3
# marks: timing; needs: root nft
# Two members of one ring cannot reach each other, and neither leads it. With --control no link is cut.
import json
import signal
import subprocess as sp
import sys
import time

from cluster import Cluster, enter, unsure

enter()
c = Cluster([site + "-1" for site in "abcdef"], config="threads=1")
c.enrol("u")
c.must("u", "project", "create", "p", "--home", "d")
ring = next(it for it in json.loads(c.must("admin", "status", "--full", "100", "--json"))["rings"] if it["home"] == "d")
sorted(ring["members"]) == ["b-1", "c-1", "d-1", "e-1"] or unsure("the ring has other members")
if "--control" not in sys.argv:
    b, e = c.port["b-1"], c.port["e-1"]
    rules = f"meta skgid {b} tcp dport {e} drop\nmeta skgid {e} tcp dport {b} drop\n"
    table = "table ip t {\nchain o {\ntype filter hook output priority 0;\n" + rules + "}\n}\n"
    sp.run(["nft", "-f", "-"], input=table, text=True, check=True)
for _ in range(30):
    c.must("u", "cp", "-", "keel://p/x", input="x")
    time.sleep(1)
status = c.k("admin", "status", "--full", "100")
print("status:", status.returncode, status.stdout.split("RING  ")[0])
ok = c.k("admin", "admin", "ok-to-stop", "c-1")
print("ok-to-stop c-1:", ok.returncode, ok.stdout, ok.stderr)
if ok.returncode == 8:
    sys.exit(0)
ok.returncode == 0 or unsure("ok-to-stop failed")
c.stop("c-1", g=signal.SIGTERM)
time.sleep(2)
save = c.k("u", "cp", "-", "keel://p/x", input="y")
print("without c-1, a save exits with", save.returncode, save.stderr)
sys.exit({0: 0, 5: 1}.get(save.returncode, 2))
