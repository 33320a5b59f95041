#!/usr/bin/env python3
# marks: timing; needs: root
import concurrent.futures
import contextlib
import os
import sys

import fsspec
import pandas

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
from demo import control, end, enter

enter()
bugs = []
fs, pool = fsspec.filesystem("keel"), concurrent.futures.ThreadPoolExecutor(1)
pool.submit(int).result()


def unrelated():
    fsspec.filesystem("keel").pipe("demo/piped", b"results")
    pandas.DataFrame({"a": [1]}).to_csv("keel://demo/a.csv")


if control:
    error = pool.submit(unrelated).exception()
with contextlib.suppress(KeyError), fs.transaction:
    if not control:
        error = pool.submit(unrelated).exception()
    raise KeyError
if error is None:
    bugs += [f"{it} was confirmed, and does not exist" for it in ["demo/piped", "demo/a.csv"] if not fs.exists(it)]
end(bugs)
