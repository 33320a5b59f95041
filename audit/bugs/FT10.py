#!/usr/bin/env python3
# marks: timing; needs: root
"""With --control, the second run reads through the cache before it writes, and the read ends before the put."""

import os
import pathlib
import subprocess
import sys
import threading
import time

import fsspec
import zarr

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
from demo import control, end, enter

enter()
bugs = []
fs = fsspec.filesystem("keel")
for kind in ["simplecache", "filecache"]:
    url = f"keel://demo/z-{kind}"
    zarr.create_array(url, shape=(4,), chunks=(4,), dtype="i4")[0] = 1
    cached = f"zarr.open_array('{kind}::{url}', storage_options={{'{kind}': {{'cache_storage': '{kind}'}}}})"
    first = f"{cached}[:]; " if control else ""
    for run in [f"{cached}[:]", f"{first}zarr.open_array('{url}')[1] = 2; {cached}[2] = 3"]:
        subprocess.run([sys.executable, "-Wignore", "-c", "import zarr; " + run], check=True)
    if (saved := zarr.open_array(url)[:].tolist()) != [1, 2, 3, 0]:
        bugs.append(f"{kind}: one process wrote 2 and then 3, and Keel holds {saved}")

    cache, path = fsspec.filesystem(kind, fs=fs, cache_storage=f"{kind}-2"), f"demo/{kind}"
    fs.pipe(path, os.urandom(40 << 20))
    pathlib.Path("new").write_bytes(b"new")
    reader = threading.Thread(target=cache.cat, args=[path])
    reader.start()
    reader.join() if control else time.sleep(0.03)
    cache.put("new", path)
    reader.join()
    if cache.cat(path) != b"new":
        bugs.append(f"{kind}: after its own put, the cache keeps the old bytes that a thread was fetching")
end(bugs)
