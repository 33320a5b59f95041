#!/usr/bin/env python3
# marks: strict; needs: root
"""Python's recursive rm erases for good, unasked."""

import contextlib

import fsspec
from demo import control, end, enter, sh

enter()
if not control:
    sh("keel project set demo --keep-versions 0 --yes")
fs = fsspec.filesystem("keel")
fs.pipe("demo/d/a", b"only copy")
version = fs.info("demo/d/a")["version"]
with contextlib.suppress(OSError):
    fs.rm("demo/d", recursive=True)
bugs = []
try:
    fs.cat_file("demo/d/a", version=version)
except OSError:
    bugs.append("the only copy was erased")
end(bugs)
