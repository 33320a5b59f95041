#!/usr/bin/env python3
# marks: timing; needs: root
"""The only survivor missed a move, which the leaver remembers. `recover` never ends. Needs root."""

import sys
import time

import cluster

cluster.enter()
control = "--control" in sys.argv
c = cluster.Cluster(["a-1", "b-1", "c-1", "d-1"])
c.enrol("una")
c.must("una", "project", "create", "p", "--home", "a")
c.must("una", "cp", "-", "keel://p/f", input="old")
spares = ["a-2", "b-2", "c-2"]
c.prepare(spares)
c.must("admin", "admin", "add", "cluster.toml", "--yes")
c.install(spares)
c.well() or cluster.unsure("not well")
if not control:
    c.stop("d-1")
c.must("admin", "admin", "drain", "a-1", "--yes")
# The leaver deletes its copies.
time.sleep(30)
print(cluster.sh("grep deleted_ring a-1.log", False).stdout)
c.stop("d-1", "a-2", "b-1", "c-1")
c.start("d-1")
time.sleep(8)
c.k("admin", "accept-loss", "--timeout", "1s")
for _ in range(2):
    r = c.k("admin", "admin", "recover", "--lost", "a-2,b-1,c-1", "--yes")
    print(f"== recover: {r.returncode}\n{r.stdout}{r.stderr}")
    if r.returncode == 0:
        break
c.k("una", "accept-loss")
read = c.k("una", "cat", "keel://p/f")
print("cat:", read.returncode, read.stdout, read.stderr)
sys.exit(0 if read.stdout == "old" else 1 if "to fetch the highest header" in r.stderr else 2)
