#!/usr/bin/env python3
# marks: strict; needs: root

import tempfile

import fsspec
from demo import control, end, enter

enter()
fs, bugs = fsspec.filesystem("keel"), []

fs.pipe({"demo/s/a.csv": b"1"} | ({"demo/s/b.tsv": b"2"} if control else {}))
both = ["demo/s/*.csv", "demo/s/*.tsv"]
with tempfile.TemporaryDirectory() as out:
    for name, call in (
        ("get", lambda: fs.get(both, out + "/")),
        ("copy", lambda: fs.copy(both, "demo/o/")),
        ("cat", lambda: fs.cat(both, on_error="omit")),
    ):
        try:
            call()
        except FileNotFoundError as error:
            bugs.append(f"{name}: {error}")
end(bugs)
