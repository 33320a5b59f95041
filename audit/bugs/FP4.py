#!/usr/bin/env python3
# marks: timing; needs: root
"""Exits with 1 if the bug shows, 0 if not, 2 if it cannot tell. --control leaves the trigger out."""

import contextlib

import fsspec
from demo import control, end, enter

enter()
fs, bugs = fsspec.filesystem("keel"), []
for case in ["plain"] if control else ["open_files", "transaction", "r+b"]:
    path = f"demo/{case}"
    fs.pipe(path, b"first,")
    cache = fsspec.filesystem("simplecache", target_protocol="keel", skip_instance_cache=True)
    cache.cat(path)
    with fs.open(path, "ab") as file:
        file.write(b"other,")
    with contextlib.suppress(OSError, ValueError):
        if case == "open_files":
            with fsspec.open_files([f"simplecache::keel://{path}"], "ab") as (file,):
                file.write(b"mine")
        else:
            around = cache.transaction if case == "transaction" else contextlib.nullcontext()
            with around, cache.open(path, "r+b" if case == "r+b" else "ab") as file:
                file.seek(0, 2)
                file.write(b"mine")
    if not fs.cat(path).startswith(b"first,other,"):
        bugs.append(f"{case}: the file is {fs.cat(path)}")
end(bugs)
