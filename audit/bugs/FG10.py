#!/usr/bin/env python3
# marks: timing; needs: ps
"""With --control, only `keel run` itself is signalled."""

import os
import signal
import subprocess
import sys
import time

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
from children import Child
from demo import control, end, enter, sh

enter()
JOB = """import os, signal, time
got = []
signal.signal(15, lambda *_: got.append(1)); print(os.getpid(), flush=True); time.sleep(3); print(len(got))"""
bugs = []
for way in ["by program", "job too"]:
    run = subprocess.Popen(["keel", "run", "--", sys.executable, "-c", JOB], stdout=subprocess.PIPE)
    targets = {run.pid, int(run.stdout.readline())}
    time.sleep(0.5)
    if way == "by program":
        # As `pidof /usr/bin/keel` chooses, but only among this job's processes.
        own = {run.pid, *map(int, sh(f"ps -o pid= --ppid {run.pid}").stdout.split())}
        targets = [it for it in own if os.path.samefile(f"/proc/{it}/exe", f"/proc/{run.pid}/exe")]
    for target in [run] if control else [run if it == run.pid else Child(it, run.pid) for it in targets]:
        target.send_signal(signal.SIGTERM)
    count = int(run.communicate()[0])
    if count != 1:
        bugs.append(f"{way}: the job got {count} signals")
end(bugs)
