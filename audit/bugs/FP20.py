#!/usr/bin/env python3
# marks: timing; needs: root
import contextlib
import os
import sys

import fsspec

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
from demo import control, end, enter

enter()
bugs = []
fs = fsspec.filesystem("keel")
file = "demo/y" if control else "demo/x"
fs.pipe(file, b"results")
fs.get_mapper("demo/x/").clear()
if not fs.exists(file):
    bugs.append("clearing the mapper of x/ deleted the file x")
fs.pipe(file, b"results")
with contextlib.suppress(OSError), fsspec.open("keel://demo/x/", "wb") as other:
    other.write(b"other")
if fs.cat(file) != b"results":
    bugs.append("a save to x/ replaced the file x")
end(bugs)
