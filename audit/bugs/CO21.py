#!/usr/bin/env python3
# marks: timing; needs: root
"""An interrupted `recover`, run again, does not count the versions without bytes. Needs root."""

import json
import os
import re
import sys
import time

import cluster

cluster.enter()
control = "--control" in sys.argv

lost = ["a-1", "b-1", "c-1"]
spares = ["a-2", "b-2", "c-2"]
c = cluster.Cluster([*lost, "d-1", "a-s"], config='refill_bytes_per_second="2MB"')
c.enrol("una")
for p in "pq":
    c.must("una", "project", "create", p, "--home", "a")
c.prepare(spares)
c.must("admin", "admin", "add", "cluster.toml", "--yes")
c.install(spares)
c.well() or cluster.unsure("not well")

# d-1 is down, and misses one file in each project. The secondary sees their versions, but not their bytes.
c.stop("d-1")
data = {p: os.urandom(4_000_000).hex() for p in "pq"}
saves = [json.loads(c.must("una", "cp", "-", f"keel://{p}/f", "--json", input=data[p])) for p in "pq"]
rings = {save["certificate"]["ring"] for save in saves}
len(rings) == 1 or cluster.unsure("the projects are in two rings")
for _ in range(8):
    c.must("una", "ls", "keel://p", "--max-stale", "1h")
    time.sleep(1)
c.stop("a-s", g=15)
c.stop(*lost)
c.start("d-1", "a-s")
time.sleep(8)
recover = ["admin", "admin", "recover", "--lost", ",".join(lost), "--yes"]
said = ""
for wait in [600] if control else [40, 600]:
    began = time.time()
    r = c.k(*recover, timeout=wait)
    print(f"== recover: {r.returncode} after {time.time() - began:.0f} s\n{r.stdout}{r.stderr}")
    said += r.stdout + r.stderr
c.k("una", "accept-loss")
c.must("una", "stat", "keel://p/f")
read = c.k("una", "cat", "keel://p/f")
status = c.k("admin", "status")
print("cat:", read.returncode, read.stderr, "status:", status.returncode, status.stdout)
read.returncode or cluster.unsure("no bytes were lost")
is_told = "reached no new member" in said or re.search(r"\b2 versions", r.stdout + r.stderr)
sys.exit(0 if is_told else 2 if r.returncode else 1)
