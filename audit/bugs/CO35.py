#!/usr/bin/env python3
# marks: timing; needs: root
"""With no quorum, a snapshot is read from a site whose own servers missed it. Another server has it, and answers."""

import os
import sys
import time

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
from cluster import Cluster, enter, unsure

enter()
c = Cluster(["a-1", "b-1", "c-1", "d-1", "a-s"])
c.enrol("u")
c.enrol("v")
c.must("u", "project", "create", "p", "--home", "b")
c.must("u", "share", "p", "v")
c.must("u", "cp", "-", "keel://p/f", input="42")
c.must("v", "cat", "keel://p/f")
time.sleep(2)
c.must("v", "cat", "keel://p/f")
if "--control" not in sys.argv:
    c.cut_from_peers("a-s")
time.sleep(1)
c.must("u", "--site", "b", "snapshot", "create", "keel://p", "one")
time.sleep(3)
if "--control" in sys.argv:
    c.cut_from_peers("a-s")
c.stop("c-1", "d-1")
time.sleep(8)
bad = 0
for words in (["cat", "keel://p@one/f"], ["ls", "keel://p@one"], ["cat", "keel://p@one/f"]):
    t = time.time()
    r = c.k("v", *words)
    bad += r.returncode != 0
    print(words, r.returncode, round(time.time() - t), "s", r.stdout, r.stderr)
r = c.k("v", "--site", "b", "cat", "keel://p@one/f")
print("from site b:", r.returncode, r.stdout, r.stderr)
if r.stdout != "42":
    unsure("no server gives it")
sys.exit(1 if bad else 0)
