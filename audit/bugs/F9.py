#!/usr/bin/env python3
# marks: strict
"""A retry whose body is refused is told that it failed, yet another attempt of the same call applies, before or after.

Standard library only. Exits 1 if the bug shows, 0 if it does not, and 2 if it could not tell.
"""
import hashlib
from gateway import end, run_inside, s3

run_inside("keel", "demo")

import base64, uuid

def attempt(number, call, path, body, headers):
    return s3("PUT", path, body=body, headers={"amz-sdk-invocation-id": call, "amz-sdk-request": f"attempt={number}; max=3", **headers})[0]

# The control: the retry fails on its condition. That cancels the call, so the first attempt, which comes late, is refused.
call, absent = str(uuid.uuid4()), {"if-none-match": "*"}
assert s3("PUT", "/demo/control", body=b"other")[0] == 200
retry = attempt(2, call, "/demo/control", b"data", absent)
assert s3("DELETE", "/demo/control")[0] == 204
late = attempt(1, call, "/demo/control", b"data", absent)
print(f"control: the retry is told {retry}, the late first attempt {late}, and a GET", s3("GET", "/demo/control")[0])
assert (retry, late) == (412, 409), "the control failed"

# The retry's body is damaged on its way.
md5 = {"content-md5": base64.b64encode(hashlib.md5(b"data").digest()).decode()}
call = str(uuid.uuid4())
retry, late = attempt(2, call, "/demo/late", b"dat?", md5), attempt(1, call, "/demo/late", b"data", md5)
print(f"the retry is told {retry}, the late first attempt {late}, and a GET", s3("GET", "/demo/late")[0])
call = str(uuid.uuid4())
first, again = attempt(1, call, "/demo/early", b"data", md5), attempt(2, call, "/demo/early", b"dat?", md5)
print(f"the first attempt is told {first}, which the client does not hear, and the retry {again}")
end(retry // 100 == 4 and late == 200)
