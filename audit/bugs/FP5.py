#!/usr/bin/env python3
# marks: timing; needs: root
"""Exits with 1 if the bug shows, 0 if not, 2 if it cannot tell. --control leaves the trigger out."""

import subprocess
import sys

import fsspec
from demo import control, end, enter

enter()
fs, bugs = fsspec.filesystem("keel"), []
START = "import fsspec, keel, multiprocessing, threading, time\nfs = fsspec.filesystem('keel')\n"
START += "cache = fsspec.filesystem('simplecache', target_protocol='keel')\n"
CASES = {
    "worker": """
from concurrent.futures import ProcessPoolExecutor
def begin():
    global log
    log = fs.open("demo/worker", "w")
def work(n): log.write("x")
with ProcessPoolExecutor(1, multiprocessing.get_context("fork"), begin) as pool: list(pool.map(work, range(5)))
""",
    "cache-fork": """
def work(n):
    with cache.open("demo/cache-fork", "wb") as file: file.write(b"x")
with cache.transaction, multiprocessing.get_context("fork").Pool(1) as pool: pool.map(work, [0])
""",
    "cache-open": """
threading.Thread(target=lambda: time.sleep(99), daemon=True).start()
file = cache.open("demo/cache-open", "wb"); file.write(b"x")
""",
    "transaction": """
fs.start_transaction()
with fs.open("demo/transaction", "wb") as file: file.write(b"x")
""",
}
for name, text in ({"open": "file = fs.open('demo/open', 'wb')"} if control else CASES).items():
    if subprocess.call([sys.executable, "-c", START + text]) == 0 and not fs.exists(f"demo/{name}"):
        bugs.append(f"{name}: exit code 0, and no file")
end(bugs)
