#!/usr/bin/env python3
# marks: timing; needs: root mkfs.ext4 /dev/loop-control
"""The members' disks are nearly full, and 150 uploads wait at an S3 gateway. Its user then deletes files through it,
as the manual says. With --control only 40 uploads wait."""

import json
import os
import subprocess as sp
import sys
import threading
import time

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
import cluster

cluster.enter()
names = ["a-1", "b-1", "c-1", "d-1"]
c = cluster.Cluster(names, disks=300)
c.enrol("una")
c.must("una", "project", "create", "ppp")
c.must("una", "project", "set", "ppp", "--keep-versions", 0, "--yes")
env = {**os.environ, "KEEL_HOME": f"{c.top}/una"}
gateway = sp.Popen(["keel", "--json", "s3"], env=env, stdout=sp.PIPE, stderr=sp.DEVNULL, text=True)
keys = json.loads(gateway.stdout.readline())["environment"]
s3 = boto3.client(
    "s3",
    endpoint_url="http://127.0.0.1:9000",
    aws_access_key_id=keys["AWS_ACCESS_KEY_ID"],
    aws_secret_access_key=keys["AWS_SECRET_ACCESS_KEY"],
    region_name="keel",
    config=Config(retries={"max_attempts": 0}, max_pool_connections=200),
)
for n in range(10):
    s3.put_object(Bucket="ppp", Key=f"old{n}", Body=os.urandom(1000))
for n in names:
    disk = os.statvfs(n)
    cluster.sh(f"fallocate -l {disk.f_bavail * disk.f_frsize - 5_000_000} {n}/filler")
time.sleep(3)
if c.k("una", "cp", "--timeout", 4, "-", "keel://ppp/probe", input="x").returncode == 0:
    cluster.unsure("the ring still saves")


def timed(call, **words):
    began = time.time()
    try:
        call(Bucket="ppp", **words)
        return "done", time.time() - began
    except ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"], time.time() - began
    except BotoCoreError as error:
        return type(error).__name__, time.time() - began


def upload(n):
    while True:
        timed(s3.put_object, Key=f"new{n}", Body=b"x")


for n in range(40 if "--control" in sys.argv else 150):
    threading.Thread(target=upload, args=(n,), daemon=True).start()
    time.sleep(0.2)
began = time.time()
c.must("una", "rm", "--yes", "keel://ppp/old9")
print(f"keel rm: done after {time.time() - began:.1f} s")
results = []
for n in range(3):
    results.append(timed(s3.delete_object, Key=f"old{n}"))
    print("DeleteObject: {} after {:.1f} s".format(*results[-1]))
gateway.kill()
sys.exit(int(any(result != "done" or took > 10 for result, took in results)))
