#!/usr/bin/env python3
# marks: strict; needs: root

import fsspec
from demo import control, end, enter

enter()
fs, bugs = fsspec.filesystem("keel"), []
fs.pipe("demo/other", b"other")


def write(p):
    with fs.open(p + "/f", "wb", version=1) as file:
        file.write(b"over")


cases = {
    "rm": lambda p: fs.rm(p, recursive=True, if_version=77),
    "cp_file": lambda p: fs.cp_file("demo/other", p + "/f", mode="create"),
    "open": write,
}
if control:
    cases = {"rm_file": lambda p: fs.rm_file(p + "/f", if_version=77)}
for name, call in cases.items():
    path = f"demo/{name}/f"
    fs.pipe(path, b"1")
    fs.pipe(path, b"2")
    try:
        call(f"demo/{name}")
    except (TypeError, ValueError, FileExistsError):
        pass
    if not fs.exists(path) or fs.cat(path) != b"2":
        bugs.append(f"{name} ignored its condition")
end(bugs)
