#!/usr/bin/env python3
# marks: timing; needs: root
# A recovery drops a mount's save, and the servers then answer 4 s late. The control has no such delay.
import os
import signal
import subprocess
import sys
import threading
import time

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
from cluster import Cluster, enter, sh

enter()
c = Cluster(["a-1", "b-1", "c-1", "d-1"])
c.enrol("una")
c.must("una", "project", "create", "lab")
spares = ["a-2", "b-2", "c-2"]
c.prepare(spares)
c.must("admin", "admin", "add", "cluster.toml", "--yes")
c.install(spares)
c.well()
os.mkdir("m")
mount = subprocess.Popen(["keel", "mount", "keel://lab", "m"], env=os.environ | {"KEEL_HOME": c.top + "/una"})
sh("timeout 60 sh -c 'until mountpoint -q m; do sleep 0.1; done'")
folder = os.open("m", os.O_RDONLY)
c.stop("d-1")
sh("echo new > m/a && sync m")
mount.send_signal(signal.SIGSTOP)
c.stop("a-1", "b-1", "c-1")
c.start("d-1")
time.sleep(3)
c.must("admin", "admin", "recover", "--lost", "a-1,b-1,c-1", "--yes")
if "--control" not in sys.argv:
    c.sig(signal.SIGSTOP, *c.p)
    threading.Timer(4, c.sig, [signal.SIGCONT, *c.p]).start()
mount.send_signal(signal.SIGCONT)
try:
    os.fsync(folder)
except OSError as error:
    print("OK: fsync fails:", error)
    sys.exit(0)
print("BUG: fsync succeeds, though the save has been dropped")
sys.exit(1)
