#!/usr/bin/env python3
# marks: timing
"""One request with a 20 MiB XML body makes the gateway take over 500 MiB, and nothing limits how many do so at once.

Standard library only. Exits 1 if the bug shows, 0 if it does not, and 2 if it could not tell.
"""
import re, subprocess
from gateway import end, env, run_inside, s3

run_inside("keel", "demo")

import json
from concurrent.futures import ThreadPoolExecutor

gateway = subprocess.Popen(["keel", "--json", "s3", "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE)
try:
    env.update(json.loads(gateway.stdout.readline())["environment"])
    peak = lambda: int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{gateway.pid}/status").read())[1]) // 1024
    assert s3("PUT", "/demo/control", body=bytes(20 << 20))[0] == 200
    print("control, after a PUT of 20 MiB:", peak(), "MiB")
    body = b"<CompleteMultipartUpload>" + b"<Part/>" * 2_990_000 + b"</CompleteMultipartUpload>"
    def complete(_):
        try:
            return s3("POST", "/no-such-bucket/key", {"uploadId": "1"}, body)[0]
        except OSError:
            return "the connection was closed"
    print("one request:", complete(0), peak(), "MiB")
    with ThreadPoolExecutor(6) as pool:
        print("six at once:", set(pool.map(complete, range(6))), peak(), "MiB")
    most = peak()
finally:
    gateway.kill()
end(most > 1000)
