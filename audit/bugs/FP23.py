#!/usr/bin/env python3
# marks: timing; needs: root
import asyncio
import contextlib
import os
import sys

import fsspec

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
from demo import control, end, enter

enter()
fs = fsspec.filesystem("keel")
fs.pipe("demo/a", b"whole")


def finish(file):
    if not control:
        file.flush()
    file.close()


async def main():
    file = fsspec.open("keel://demo/a", "w").open()
    try:
        file.write("part")
        raise KeyError
    finally:
        await asyncio.to_thread(finish, file)


with contextlib.suppress(KeyError):
    asyncio.run(main())
end([] if fs.cat("demo/a") == b"whole" else ["a failed task replaced the file with a part"])
