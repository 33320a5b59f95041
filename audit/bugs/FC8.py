#!/usr/bin/env python3
# marks: strict; needs: root

import gc

import fsspec
from demo import control, end, enter

enter()
fs, bugs = fsspec.filesystem("keel"), []
options = {"compression": "gzip", "encoding": "utf-8" if control else "utf-16"}
with fs.open("demo/a.gz", "w", **options) as file:
    file.write("hello")
del file
gc.collect()
try:
    with fs.open("demo/a.gz", "r", **options) as file:
        assert file.read() == "hello"
except UnicodeError as error:
    bugs.append(str(error))
end(bugs)
