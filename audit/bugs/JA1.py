#!/usr/bin/env python3
# marks: timing slow; needs: root mkfs.ext4
# A primary's disk hangs while its ring saves, and then only it can be reached. With --control the disk does not hang.
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import keel
from cluster import Cluster, enter, sh, unsure

enter()
c = Cluster(["a-1", "b-1", "c-1", "d-1"], disks=2000, config='memory_bytes="128MiB"\nthreads=1')
c.enrol("u")
c.must("u", "project", "create", "p", "--home", "b")
c.must("u", "cp", "-", "keel://p/old", input="old")
time.sleep(2)
shutil.copytree("u", "reader")
read = ["reader", "cat", "--max-stale", "1h", "keel://p/old"]
c.must(*read)
project = keel.Keel(profile=c.top + "/u", site="b", timeout=60).project("p")
if "--control" not in sys.argv:
    sh("fsfreeze -f a-1")
with ThreadPoolExecutor(16) as pool:
    list(pool.map(lambda i: project.write(f"new/{i}", os.urandom(60000)), range(4000)))
c.stop("b-1", "c-1", "d-1")
got = c.k(*read)
print("a read of a file that the primary has in memory:", got.returncode, got.stdout, got.stderr)
got.returncode in (0, 5) or unsure("the read failed for another reason")
sys.exit(got.returncode == 5 and c.p["a-1"].poll() is None)
