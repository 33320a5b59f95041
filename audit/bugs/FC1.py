#!/usr/bin/env python3
# marks: timing; needs: root
import os
import subprocess
import sys
import tempfile
import time

import fsspec
from demo import control, end, enter, sh

enter()
fs, bugs = fsspec.filesystem("keel"), []

sh("keel project create scratch; keel project set scratch --yes --keep-versions 0")
fs.pipe({f"scratch/st/{n}": b"0" for n in range(4)})
loop = "import fsspec\nfs = fsspec.filesystem('keel')\nwhile True: fs.pipe('scratch/st/0', b'1')"
writer = subprocess.Popen([sys.executable, "-c", "pass" if control else loop])
try:
    time.sleep(2)
    for n in range(20):

        def copy(n=n):
            fs.copy("scratch/st", f"demo/c{n}", recursive=True, on_error="ignore")
            return fs.find(f"demo/c{n}")

        def get():
            with tempfile.TemporaryDirectory() as to:
                fs.get("scratch/st/", to, recursive=True)
                return os.listdir(to)

        for name, call in ("cat", lambda: fs.cat("scratch/st/*", on_error="omit")), ("copy", copy), ("get", get):
            try:
                if len(call()) != 4:
                    bugs.append(f"{name} succeeded without a file that always existed")
            except FileNotFoundError:
                bugs.append(f"{name} says that a live file does not exist")
            except OSError:
                pass
finally:
    writer.kill()
end(sorted(set(bugs)))
