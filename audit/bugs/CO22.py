#!/usr/bin/env python3
# marks: timing; needs: root
"""With no quorum, `ls -r --newest` waits for each ring in turn. Needs root."""

import sys
import time

import cluster

cluster.enter()
control = "--control" in sys.argv
c = cluster.Cluster(["a-1", "b-1", "c-1", "d-1"])
c.enrol("una")
c.must("una", "project", "create", "p", "--home", "a")
for i in range(10):
    c.must("una", "cp", "-", f"keel://p/{i}-file", input="x")
for i in [] if control else range(1, 10):
    c.must("admin", "admin", "split", "--at", f"p/{i}", "--yes")
c.must("una", "ls", "-r", "keel://p")
time.sleep(3)
c.stop("c-1", "d-1")
time.sleep(10)
for how in [["--max-stale", "1h"], ["--newest"], ["--newest"]]:
    began = time.time()
    r = c.k("una", "ls", "-r", "keel://p", *how)
    took = time.time() - began
    print(how, f"exit {r.returncode}, {r.stdout.count('-file')} files, {took:.1f} s", r.stderr)
    if how[0] == "--max-stale" and (r.returncode or took > 5):
        cluster.unsure("a stale listing is slow too")
sys.exit(1 if took > 10 else 2 if r.returncode else 0)
