#!/usr/bin/env python3
# marks: timing; needs: root
"""CL30: `keel://` drops a final slash, so it reads another file, or saves over a folder's name."""

import demo
import fsspec
import keel

demo.enter()
fs, project, bugs = fsspec.filesystem("keel"), keel.Keel().project("demo"), []
name = "f/e" if demo.control else "f/d/"
project.write("f/d", b"other")
project.write("into/x", b"x")
demo.sh("echo 1 > a.csv")
try:
    project.write(name, b"mine")
    if fs.cat("demo/f", recursive=True).get("demo/" + name) == b"other":
        bugs.append(f"{name} was read with the bytes of f/d")
except (OSError, ValueError) as error:
    print("refused:", error)
try:
    fs.put_file("a.csv", "demo/into/a.csv" if demo.control else "demo/into/")
except (OSError, ValueError) as error:
    print("refused:", error)
demo.end(bugs + ["a file has taken the folder's name"] * fs.isfile("demo/into"))
