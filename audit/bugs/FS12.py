#!/usr/bin/env python3
# marks: timing; needs: root
"""A ring at 70% of its limit gets a surge of 4 s. With --control the same saves are spread out."""

import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
import cluster

cluster.enter()
control = "--control" in sys.argv
c = cluster.Cluster(["a-1", "a-2", "b-1", "c-1", "d-1"], config="threads=1")
c.enrol("una")
c.must("una", "project", "create", "ppp", "--home", "a")
c.must("una", "project", "set", "ppp", "--split-by-name", "yes")
for count in (14, 15, 40):
    os.mkdir(f"f{count}")
    for name in range(count):
        Path(f"f{count}/{name}").touch()
pool, sent = ThreadPoolExecutor(8), []


def copy(count, nth):
    began = time.time()
    r = c.k("una", "cp", "-r", f"f{count}", f"keel://ppp/{nth * 37 % 100}-{nth}")
    return r.returncode == 0 and time.time() - began < 4


def load(rate, seconds):
    for _ in range(2 * seconds):
        sent.append(pool.submit(copy, rate // 2, len(sent)))
        time.sleep(0.5)


def rings():
    return len(json.loads(c.k("admin", "status", "--json").stdout)["rings"])


policy = ["--busier-than", "40", "--period", "2s", "--yes"]
c.must("admin", "admin", "balance", "set", *policy)
first = rings()
load(28, 60)
before = pool.submit(rings)
for _ in range(2):
    load(30 if control else 80, 4)
    load(30 if control else 28, 56)
after = rings()
print("rings:", first, before.result(), after)
print(c.k("admin", "admin", "balance", "show").stdout)
if first != before.result() or not all(it.result() for it in sent):
    cluster.unsure("the load was uneven")
sys.exit(int(after > first))
