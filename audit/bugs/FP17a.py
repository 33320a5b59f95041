#!/usr/bin/env python3
# marks: timing; needs: root
import io
import os
import sys

import fsspec
import pyarrow

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
from demo import control, end, enter

enter()
fs = fsspec.filesystem("keel")
fs.pipe("demo/a", b"whole")
files = [io.TextIOWrapper(pyarrow.output_stream(fs.open("demo/a", "wb")))]
files[0].write("part")
if control:
    files = []
else:
    files.clear()
bugs = [] if fs.cat("demo/a") == b"whole" else ["a file that was never closed has replaced the good version"]
fs.pipe("demo/a", b"written anew, so that the exit code is this script's")
end(bugs)
