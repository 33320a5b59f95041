#!/usr/bin/env python3
# marks: timing; needs: root
"""A failed program drops a gzip stream of pyarrow. With --control the stream is not compressed."""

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
    "cleared": """
import pyarrow.fs as pf
streams = [pf.PyFileSystem(pf.FSSpecHandler(fs)).open_output_stream(U[7:], compression=None if control else 'gzip')]
try:
    streams[0].write(b'part')
    raise RuntimeError
except RuntimeError:
    pass
streams.clear()
""",
}
for case, program in cases.items():
    if run(case, program)[1] != b"OLD":
        bugs.append(f"{case}: a part has replaced the file")
demo.end(bugs)
