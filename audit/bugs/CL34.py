#!/usr/bin/env python3
# marks: timing; needs: root
"""CL34: a public gateway does not group by a delimiter that straddles its folder's end."""

import re
import subprocess
import time
import urllib.request

import demo

demo.enter()
demo.sh("echo 1 | keel cp - keel://demo/pub/a1")
with open("log", "w") as log:
    command = ["keel", "s3", "--listen", "127.0.0.1:0", "--public", "keel://demo/pub/"]
    gateway = subprocess.Popen(command, stdout=log, stderr=log)
try:
    for _ in range(100):
        time.sleep(0.2)
        if url := re.search(r"http://127\.0\.0\.1:\d+", demo.sh("cat log").stdout):
            break
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    query = "list-type=2&prefix=pu&delimiter=" + ("a" if demo.control else "%2Fa")
    page = opener.open(f"{url[0]}/demo?{query}", timeout=60).read()
finally:
    gateway.terminate()
demo.end(["pub/a1 is listed, and not grouped"] * (b"<Key>pub/a1</Key>" in page))
