#!/usr/bin/env python3
# marks: timing; needs: root nft
# `ok-to-stop` runs just after another member was cut off from its peers. With --control none is.
import signal
import sys

from cluster import Cluster, enter, unsure

enter()
c = Cluster(["a-1", "b-1", "c-1", "d-1"])
c.enrol("u")
c.must("u", "project", "create", "p")
if "--control" not in sys.argv:
    c.cut_from_peers("d-1")
ok = c.k("admin", "admin", "ok-to-stop", "c-1")
print("ok-to-stop c-1:", ok.returncode, ok.stdout, ok.stderr)
if ok.returncode == 8:
    sys.exit(0)
ok.returncode == 0 or unsure("ok-to-stop failed")
c.stop("c-1", g=signal.SIGTERM)
code = c.k("u", "cp", "-", "keel://p/x", input="x").returncode
print("without c-1, a save exits with", code)
sys.exit({0: 0, 5: 1}.get(code, 2))
