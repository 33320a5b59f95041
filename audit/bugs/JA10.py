#!/usr/bin/env python3
# marks: timing; needs: root nft
# `--newest` hears of a dropped save from a server that missed a recovery, and shows the recovered ring's answer.
# With --control that server stays down.
import shutil
import sys
import time

from cluster import Cluster, enter, unsure

enter()
lost, spares = ["a-1", "b-1", "c-1"], ["a-2", "b-2", "c-2"]
c = Cluster([*lost, "d-1"])
c.enrol("u")
c.must("u", "project", "create", "p")
c.prepare(spares)
c.must("admin", "admin", "add", "cluster.toml", "--yes")
c.install(spares)
c.well() or unsure("not well")
c.must("u", "cp", "-", "keel://p/x", input="kept")
readers = [shutil.copytree("u", f"reader-{n}") for n in range(8)]
time.sleep(2)
c.stop("d-1")
c.must("u", "cp", "-", "keel://p/x", input="dropped")
time.sleep(2)
c.stop(*lost)
c.start("d-1")
time.sleep(3)
c.must("admin", "admin", "recover", "--lost", ",".join(lost), "--yes")
c.stop(*spares)
if "--control" not in sys.argv:
    c.cut_from_peers("a-1")
    c.start("a-1")
time.sleep(12)
shown = [c.k(reader, "cat", "--newest", "keel://p/x") for reader in readers]
c.stop("a-1")
c.start(*spares)
time.sleep(10)
false = 0
for reader, first in zip(readers, shown, strict=True):
    later = c.k(reader, "cat", "keel://p/x")
    print(first.returncode, first.stdout, first.stderr, "and then", later.returncode, later.stdout, later.stderr)
    false += first.stdout != "dropped" and "accept-loss" in first.stderr + later.stderr
print(false, "readers who were never shown the dropped save are told that they saw one")
sys.exit(false > 0)
