#!/usr/bin/env python3
# marks: timing; needs: root
"""An interrupted `recover`, run again, exits with 0 while one server has the only copy. Needs root."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import cluster

cluster.enter()
control = "--control" in sys.argv
c = cluster.Cluster(["a-1", "b-1", "c-1", "d-1"], config='refill_bytes_per_second="2MB"')
c.enrol("una")
c.must("una", "project", "create", "p", "--home", "a")
c.prepare(["a-2", "b-2"])
c.must("admin", "admin", "add", "cluster.toml", "--yes")
c.install(["a-2", "b-2"])
c.well() or cluster.unsure("not well")
c.stop("d-1")
files = {f"keel://p/{i}": os.urandom(1_500_000).hex() for i in range(20)}
for name, text in files.items():
    c.must("una", "cp", "-", name, input=text)

# A site and one more member are lost, which P86 covers.
c.stop("a-1", "b-1")
c.start("d-1")
time.sleep(3)
for wait in [600] if control else [20, 600]:
    began = time.time()
    r = c.k("admin", "admin", "recover", "--lost", "a-1,b-1", "--yes", timeout=wait)
    print(f"== recover: {r.returncode} after {time.time() - began:.0f} s\n{r.stdout[-400:]}{r.stderr[-400:]}")
r.returncode == 0 or cluster.unsure("the recovery did not end")
print(c.k("admin", "status").stdout)

# The recovery has ended, so the ring should bear one fault again.
c.stop("c-1")
time.sleep(5)
reads = dict(ThreadPoolExecutor(20).map(lambda name: (name, c.k("una", "cat", name)), files))
missing = [name for name in files if reads[name].stdout != files[name]]
for name in missing:
    c.must("una", "stat", name)
    print(reads[name].returncode, reads[name].stderr.strip())
print(f"{len(missing)} of {len(files)} saved files cannot be read")
sys.exit(1 if missing else 0)
