#!/usr/bin/env python3
# marks: timing; needs: root
import gc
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
file = fs.open("demo/a", "wb")
holder = [io.TextIOWrapper(pyarrow.output_stream(file))]
if not control:
    holder.append(holder)
holder[0].write("part")
del holder
gc.collect()
bugs = [] if fs.cat("demo/a") == b"whole" else ["a file that was never closed replaced the good version"]
file.discard()
fs.pipe("demo/a", b"written anew")
end(bugs)
