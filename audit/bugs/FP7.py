#!/usr/bin/env python3
# marks: timing; needs: root
"""Exits with 1 if the bug shows, 0 if not, 2 if it cannot tell. --control leaves the trigger out."""

import contextlib

import fsspec
import zarr
from demo import control, end, enter

enter()
fs, bugs = fsspec.filesystem("keel"), []

mark = "x" if control else "?"
zarr.open_group("keel://demo/run1.zarr", mode="w")
fs.pipe({"demo/m/a1": b"1", "demo/run1/k": b"1"})
with contextlib.suppress(OSError):
    zarr.open_group(f"keel://demo/run{mark}.zarr", mode="w")
with contextlib.suppress(OSError, KeyError):
    fs.get_mapper("demo/m").delitems([f"a{mark}"])
bugs += [f"{name} has gone" for name in ("demo/run1.zarr", "demo/m/a1") if not fs.exists(name)]
if got := fsspec.get_mapper("keel://demo/runx" if control else "keel://demo/run[1]").get("k"):
    bugs.append(f"a missing key gave {got}")
end(bugs)
