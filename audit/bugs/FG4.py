#!/usr/bin/env python3
# marks: strict; needs: root
# S3 tools no longer remove a folder that was saved under umask 027. --control uses 022.
import os

import s3fs
from demo import control, enter
from gateway import client, sh, verdict

enter()
s3 = client()
URL, KEY, SECRET = (os.environ["AWS_" + it] for it in ["ENDPOINT_URL", "ACCESS_KEY_ID", "SECRET_ACCESS_KEY"])


sh(f"umask {'022' if control else '027'}; mkdir -p d/x/y/z; echo 1 > d/x/y/z/f")
for name in ["first", "second"]:
    sh(f"aws --endpoint-url {URL} s3 mb s3://{name}; keel sync d keel://{name}/d")
fs = s3fs.S3FileSystem(endpoint_url=URL, key=KEY, secret=SECRET, use_listings_cache=False)
rounds = 0
while fs.exists("first/d") and rounds < 9:
    sh(f"aws --endpoint-url {URL} s3 rm --recursive s3://first/d/")
    rounds += 1
    print(
        "aws s3 rm --recursive exited with 0, and left",
        [it["Key"] for it in s3.list_objects_v2(Bucket="first").get("Contents", [])],
    )
code, words = sh(f"aws --endpoint-url {URL} s3 rb --force s3://second", check=False)
print(words)
verdict(rounds > 1 or "BucketNotEmpty" in words)
