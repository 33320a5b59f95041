#!/usr/bin/env python3
# marks: timing; needs: root
import os
import subprocess
import sys

import fsspec

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
from demo import control, end, enter

enter()
fs = fsspec.filesystem("keel")
JOB = """
import multiprocessing, sys, fsspec
def task():
    global file
    file = fsspec.filesystem("keel").open("demo/a", "w")
    file.write("results")
    if sys.argv[1] == "True":
        file.close()
ours, theirs = multiprocessing.Pipe()
multiprocessing.get_context("fork").Process(target=lambda: (theirs.send(task()), theirs.recv()), daemon=True).start()
ours.recv()
"""
job = subprocess.run([sys.executable, "-c", JOB, str(control)], check=False)
end(["the job exited with 0, and its file does not exist"] if job.returncode == 0 and not fs.exists("demo/a") else [])
