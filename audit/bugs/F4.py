#!/usr/bin/env python3
# marks: strict
"""A project whose name Keel allows and S3 does not, such as my_lab, cannot be the source of a copy.

Standard library only. Exits 1 if the bug shows, 0 if it does not, and 2 if it could not tell.
"""
import re
from gateway import end, keel, run_inside, s3

run_inside("keel", "demo")

shown = False
for name in ("my-lab", "my_lab", "ml"):
    keel("project", "create", name, check=True)
    assert s3("PUT", f"/{name}/a", body=b"data")[0] == 200
    status, body = s3("PUT", f"/{name}/b", headers={"x-amz-copy-source": f"{name}/a"})
    print(f"{name}: PutObject 200, CopyObject {status}", *re.findall("<Message>(.*?)<", body.decode()))
    assert status == 200 or name != "my-lab", "the control failed"
    shown |= status != 200
end(shown)
