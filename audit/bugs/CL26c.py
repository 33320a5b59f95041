#!/usr/bin/env python3
# marks: timing; needs: root
import contextlib
import os
import sys
import threading

import fsspec

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
from demo import control, end, enter

enter()
fs = fsspec.filesystem("keel")
fs.pipe("demo/a", b"whole")
file = fs.open("demo/a", "w")
with contextlib.suppress(KeyError):
    try:
        file.write("part")
        raise KeyError
    finally:
        closer = threading.Thread(target=file.close if control else lambda: file.close())
        closer.start()
        closer.join()
end([] if fs.cat("demo/a") == b"whole" else ["a failed program replaced the file with a part"])
