#!/usr/bin/env python3
# marks: strict; needs: root

import fsspec
from demo import control, end, enter

enter()
fs, bugs = fsspec.filesystem("keel"), []

kind = "gzip" if control else "zstd"
fs.pipe({"demo/a": b"old", "demo/b": b"old"})
file = fs.open("demo/a", "wb", compression=kind)
file.write(b"part")
file.discard()
if fs.cat("demo/a") != b"old":
    bugs.append("discard() saved the file")
file = fs.open("demo/b", "wb", compression=kind)
file.write(b"all")
try:
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        file.commit()
except ZeroDivisionError:
    pass
if fs.cat("demo/b") == b"old":
    bugs.append("commit() in an except discarded the file")
end(bugs)
