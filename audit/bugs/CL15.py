#!/usr/bin/env python3
# marks: strict; needs: root
import os
import shutil
import subprocess
import sys
import tempfile

import keel
from demo import control, end, enter

enter()
JOB = """
import fsspec, keel, os, sys
fs = fsspec.filesystem("keel")
assert fs.exists("demo/hello.txt") and keel._native.__file__.startswith(sys.argv[1])
if sys.argv[2] == "False": os.unlink(keel._native.__file__)    # Only this test's copy.
if not os.fork():
    try: print(fs.exists("demo/hello.txt"), flush=True)
    except Exception as error: print(isinstance(error, FileNotFoundError) and "False" or repr(error), flush=True)
    os._exit(0)
os.wait()
"""
with tempfile.TemporaryDirectory() as folder:
    shutil.copytree(os.path.dirname(keel.__file__), folder + "/keel")
    env = os.environ | {"PYTHONPATH": folder + os.pathsep + os.environ.get("PYTHONPATH", "")}
    answer = subprocess.check_output(
        [sys.executable, "-c", JOB, folder, str(control)], env=env, text=True, cwd=folder
    ).strip()
end(["a forked child says that a saved file does not exist"] * (answer == "False"))
