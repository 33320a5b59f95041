#!/usr/bin/env python3
# marks: timing; needs: root
import os
import shutil
import subprocess
import sys
import tempfile

from demo import control, end, enter

enter()
JOB = """
import fsspec, keel, sys
colleague = keel.Keel(profile=sys.argv[1], site="tokyo", fresh="always").project("demo")
fs, false = fsspec.filesystem("keel"), 0
for _ in range(8):
    fs.pipe("demo/locks/l", b"x"); fs.ls("demo/locks")
    colleague.remove("locks/l")    # It is certified before the open begins.
    try: fs.open("demo/locks/l", "xb").close()
    except FileExistsError: false += 1
print(false)
"""
with tempfile.TemporaryDirectory() as folder:
    other = shutil.copytree(os.environ["KEEL_HOME"], folder + "/other")
    false = int(
        subprocess.check_output(([] if control else ["keel", "run", "--"]) + [sys.executable, "-c", JOB, other])
    )
end([f"{false} of 8 opens said that a deleted file exists"] * (false > 0))
