#!/usr/bin/env python3
# marks: timing; needs: root
"""A failed program has another thread close its file. With --control it closes the file itself."""

import subprocess
import sys

import demo
import fsspec

demo.enter()
fs, bugs = fsspec.filesystem("keel"), []


def run(name, code):
    """Runs a program that writes over a file holding OLD. Gives its result, and what the file then holds."""
    url = "keel://demo/" + name
    fs.pipe(url, b"OLD")
    with open("job.py", "w") as file:
        file.write(f"import fsspec\nfs, U, control = fsspec.filesystem('keel'), {url!r}, {demo.control}\n{code}")
    result = subprocess.run(
        [sys.executable, "job.py"],
        capture_output=True,
        text=True,
        timeout=120,
        check=False,
    )
    held = fs.cat(url)
    print(
        name,
        "exit",
        result.returncode,
        "holds",
        held,
        "stderr",
        repr(result.stderr[-100:]),
    )
    return result, held


cases = {
    "to-thread": """
import asyncio
async def main():
    file = fs.open(U, 'wb')
    try:
        file.write(b'part')
        raise RuntimeError
    finally:
        file.close() if control else await asyncio.to_thread(file.close)
asyncio.run(main())
""",
}
for case, program in cases.items():
    if run(case, program)[1] != b"OLD":
        bugs.append(f"{case}: a part has replaced the file")
demo.end(bugs)
