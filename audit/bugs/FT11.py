#!/usr/bin/env python3
# marks: timing; needs: root
"""With --control, the task closes the file, and not what `fsspec.open` returned."""

import os
import subprocess
import sys

import fsspec

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
from demo import control, end, enter

PROGRAM = """
import asyncio, fsspec
async def main():
    opener = fsspec.open("keel://demo/a", {!r})
    file = opener.open()
    try:
        file.write({!r}), 1 / 0
    finally:
        await asyncio.to_thread({}.close)
asyncio.run(main())
"""

enter()
bugs = []
fs = fsspec.filesystem("keel")
for mode, part in [("w", "part"), ("wb", b"part")]:
    fs.pipe("demo/a", b"old")
    program = PROGRAM.format(mode, part, "file" if control else "opener")
    ended = subprocess.run([sys.executable, "-c", program], capture_output=True, check=False)
    assert b"ZeroDivisionError" in ended.stderr
    if (saved := fs.cat("demo/a")) != b"old":
        bugs.append(f"mode {mode}: a failed task saved {saved}")
end(bugs)
