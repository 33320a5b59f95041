#!/usr/bin/env python3
# marks: timing; needs: root
import concurrent.futures
import contextlib
import os
import sys

import fsspec

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
from demo import control, end, enter

enter()
fs = fsspec.filesystem("keel")
fs.pipe("demo/a", b"whole")
file = fs.open("demo/a", "w")
with contextlib.suppress(KeyError), concurrent.futures.ThreadPoolExecutor(1) as pool:
    try:
        file.write("part")
        raise KeyError
    finally:
        pool.submit(file.close if control else lambda: file.close()).result()
end([] if fs.cat("demo/a") == b"whole" else ["a failed program replaced the file with a part"])
