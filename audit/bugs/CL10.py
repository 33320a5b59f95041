#!/usr/bin/env python3
# marks: strict; needs: root


import time

from demo import control, end, enter, sh

enter()
sh("keel project create ver && echo one | keel cp - keel://ver/a && echo one | keel cp - keel://ver/b")
time.sleep(2)
then = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(2)
sh("echo two | keel cp - keel://ver/a")
listing = f"rclone lsf --s3-version-at {then} keel:ver"
assert sh(listing).stdout.split() == ["a", "b"]
if not control:
    sh("aws s3api put-bucket-versioning --bucket ver --versioning-configuration Status=Enabled", False)
assert sh(f"keel cat keel://ver@{then}/a").stdout == "one\n"
after = sh(listing, False)
end(
    [f"the folder at {then} is listed as {after.stdout.split()}, though Keel keeps a"]
    * (after.returncode == 0 and after.stdout.split() != ["a", "b"])
)
