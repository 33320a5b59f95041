#!/usr/bin/env python3
# marks: timing slow
"""Pipes a file into a private project, and into an open one, while the catalog has no quorum. Their own ring is healthy.

Exits with 1 if an upload to the private project never ends, though those to the open one do. It takes about 4 minutes.
"""
import json, os, shutil, signal, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

if "--inside" not in sys.argv:
    sys.exit(subprocess.run(["keel", "demo", "--", sys.executable, __file__, "--inside"]).returncode)
home = Path(os.environ["KEEL_HOME"])
keel = lambda *words, **more: subprocess.run(["keel", "--json", *words], capture_output=True, **more)
for words in (["secret", "--private"], ["open"]):
    keel("project", "create", *words, "--faults", "1", "--home", "hamburg", check=True)
    saved = keel("cp", "-", f"keel://{words[0]}/first", input=b"text", check=True)
members = {ring["ring"]: ring["members"] for ring in json.loads(keel("status").stdout)["rings"]}
others = [name for name in members["0"] if name not in members[json.loads(saved.stdout)["certificate"]["ring"]]]
for name in others[:3]:
    os.kill(int((home.parent / "servers" / name / "server.pid").read_text()), signal.SIGKILL)
time.sleep(62)  # A client takes a header of the catalog that is up to a minute old.


def upload(job):
    """From a copy of the profile with no `memory`, so that its hourly check of the catalog is due now, and then each minute."""
    n, project = job
    shutil.copytree(home, profile := Path(work, str(n)), ignore=shutil.ignore_patterns("memory"))
    time.sleep(n * 0.37)
    process = subprocess.Popen(["keel", "cp", "-", f"keel://{project}/file{n}"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, env={**os.environ, "KEEL_HOME": str(profile)})

    def feed():
        """A steady pipe hangs about one time in nine. This one cuts a chunk just when the check is due, and the key's lease is 2 s old."""
        began = time.time()
        for second, size in [(0, 1_200_000), (62.2, 1), (64.3, 1_200_000), *[(64.4 + tenth / 10, 1) for tenth in range(50)]]:
            time.sleep(max(0, began + second - time.time()))
            os.write(process.stdin.fileno(), os.urandom(size))
        process.stdin.close()

    ThreadPoolExecutor(1).submit(feed)
    try:
        return process.wait(160)  # The pipe ends after 70 s, and no timeout of Keel's is longer than 60 s.
    except subprocess.TimeoutExpired:
        process.kill()
        return "hangs"


with tempfile.TemporaryDirectory() as work, ThreadPoolExecutor(12) as pool:
    ends = list(pool.map(upload, enumerate(["secret"] * 6 + ["open"] * 3)))
print("uploads to the private project:", ends[:6], "\nuploads to the open project (control):", ends[6:])
sys.exit(2 if any(ends[6:]) else 1 if "hangs" in ends else 0)
