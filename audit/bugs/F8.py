#!/usr/bin/env python3
# marks: strict
"""After a bucket was deleted and created again elsewhere, a bulk delete is answered 200 with NoSuchBucket for its keys, and deletes nothing.

Standard library only. Exits 1 if the bug shows, 0 if it does not, and 2 if it could not tell.
"""
import re
from gateway import end, keel, run_inside, s3

run_inside("keel", "demo")

def make_anew(name):
    assert s3("PUT", f"/{name}")[0] == 200 and s3("GET", f"/{name}")[0] == 200
    keel("project", "rm", name, check=True)
    keel("project", "create", name, check=True)
    keel("cp", "-", f"keel://{name}/file", input="data", check=True)

def as_an_sdk(*request):
    """Tries again after a 503."""
    return next(reply for reply in (s3(*request) for _ in range(3)) if reply[0] != 503)

make_anew("single")
print("control, DeleteObject:", as_an_sdk("DELETE", "/single/file")[0], "and the file is there:", keel("stat", "keel://single/file").stdout != "" and keel("cat", "keel://single/file").returncode == 0)
make_anew("bulk")
status, body = as_an_sdk("POST", "/bulk", {"delete": ""}, b"<Delete><Object><Key>file</Key></Object></Delete>")
is_there = keel("cat", "keel://bulk/file").returncode == 0
print("DeleteObjects:", status, *re.findall("<(?:Code|Message)>(.*?)<", body.decode()), "and the file is there:", is_there)
end(is_there)
