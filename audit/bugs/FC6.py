#!/usr/bin/env python3
# marks: strict; needs: root

import fsspec
from demo import control, end, enter

enter()
fs, bugs = fsspec.filesystem("keel"), []
fs.pipe({"demo/run/summary.csv": b"1", "demo/run/tmp/part": b"2"})
matched = fs.glob("demo/run/*/")
assert matched == ["demo/run/tmp"]
try:
    fs.rm(matched if control else "demo/run/*/", recursive=True)
except ValueError:
    pass
end([] if fs.exists("demo/run/summary.csv") else ["summary.csv did not match, and was deleted"])
