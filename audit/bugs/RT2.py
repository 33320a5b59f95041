#!/usr/bin/env python3
# marks: strict; needs: root
"""Python and the Rust library give a file a folder's name."""

import contextlib

import fsspec
from demo import control, end, enter, sh

enter()
fs = fsspec.filesystem("keel")
fs.pipe("demo/d/x/a", b"")
sh("mkdir local; touch local/" + ("y" if control else "x"))
with contextlib.suppress(OSError):
    fs.put("local/", "demo/d", recursive=True)
end(["d/x is a file and a folder"] * fs.isfile("demo/d/x"))
