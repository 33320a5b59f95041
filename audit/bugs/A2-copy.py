#!/usr/bin/env python3
# marks: timing slow
"""Copies 80 MB from one open project to others, while the catalog has no quorum. Their own ring is healthy.

Exits with 1 if a copy never ends. Four copies are under way when their check of the catalog falls due. The fifth, the control, is not.
"""
import json, os, shutil, signal, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

if "--inside" not in sys.argv:
    sys.exit(subprocess.run(["keel", "demo", "--", sys.executable, __file__, "--inside"]).returncode)
home = Path(os.environ["KEEL_HOME"])
keel = lambda *words, **more: subprocess.run(["keel", "--json", *words], capture_output=True, **more)
for name in ["from", *[f"to{n}" for n in range(5)]]:
    keel("project", "create", name, "--faults", "1", "--home", "hamburg", check=True)
saved = keel("cp", "-", "keel://from/big", input=os.urandom(80 << 20), check=True)
members = {ring["ring"]: ring["members"] for ring in json.loads(keel("status").stdout)["rings"]}
others = [name for name in members["0"] if name not in members[json.loads(saved.stdout)["certificate"]["ring"]]]
for name in others[:3]:
    os.kill(int((home.parent / "servers" / name / "server.pid").read_text()), signal.SIGKILL)
time.sleep(62)  # A client takes a header of the catalog that is up to a minute old.


def copy(n):
    """From a copy of the profile with no `memory`, so that its check of the catalog is due now, and again a minute later."""
    shutil.copytree(home, profile := Path(work, str(n)), ignore=shutil.ignore_patterns("memory"))
    environment = {**os.environ, "KEEL_HOME": str(profile)}
    time.sleep(5 * n)
    keel("ls", f"keel://to{n}", env=environment)
    due = time.time() + 60
    keel("ls", "keel://from", env=environment)
    time.sleep(max(0, due - 0.4 - time.time()) if n < 4 else 0)
    try:
        return keel("cp", "keel://from/big", f"keel://to{n}/big", env=environment, timeout=110).returncode
    except subprocess.TimeoutExpired:
        return "hangs"


with tempfile.TemporaryDirectory() as work, ThreadPoolExecutor(5) as pool:
    ends = list(pool.map(copy, range(5)))
print("copies across the check:", ends[:4], "\nthe control:", ends[4:])
sys.exit(2 if any(ends[4:]) else 1 if "hangs" in ends else 0)
