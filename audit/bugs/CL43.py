#!/usr/bin/env python3
# marks: strict; needs: root
import os
import re
import subprocess
import sys
import time

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
from cluster import Cluster, enter, sh

enter()
control = "--control" in sys.argv
c = Cluster(["a-1", "b-1", "c-1", "d-1"])
c.enrol("una")
c.must("una", "project", "create", "lab")
spares = ["a-2", "b-2", "c-2"]
c.prepare(spares)
c.must("admin", "admin", "add", "cluster.toml", "--yes")
c.install(spares)
c.well()
c.must("una", "mount", "--background", "keel://lab", "m")
with open("s3.txt", "w") as out:
    subprocess.Popen(["keel", "s3"], env=os.environ | {"KEEL_HOME": c.top + "/una"}, stdout=out)
if not control:
    c.stop("d-1")
sh("echo new > m/a && sync m")
time.sleep(3)
c.stop("a-1", "b-1", "c-1")
c.start("d-1")
time.sleep(3)
c.must("admin", "admin", "recover", "--lost", "a-1,b-1,c-1", "--yes")
keys = " ".join(re.findall(r"AWS_\w*ACCESS_KEY\w*=\S+", sh("cat s3.txt").stdout))
aws = f"{keys} AWS_EC2_METADATA_DISABLED=true no_proxy=* aws --region us-east-1 --endpoint-url http://127.0.0.1:9000"
sh("head -c 9500000 /dev/urandom > big")
saves = [sh(f"{aws} s3 cp --no-progress big s3://lab/big", False), sh("echo x > m/k && sync m/k", False)]
for save in saves:
    print(save.returncode, save.stderr.strip()[:200])
print("sync:", sh("sync m", False).returncode, "unmount:", c.k("una", "unmount", "m").returncode)
sys.exit(1 if any(save.returncode for save in saves) else 0)
