#!/usr/bin/env python3
# marks: strict; needs: root
import subprocess
import sys

import fsspec
from demo import control, end, enter

enter()
fs, bugs = fsspec.filesystem("keel"), []
cases = {
    "generator": "def sink():\n with fsspec.open(url, 'wb') as f:\n  while True: f.write((yield))\n"
    "s = sink(); next(s); s.send(b'new'); s.close()",
    "exit0": "with fsspec.open(url, 'wb') as f:\n f.write(b'new'); sys.exit(0)",
    "stop": "f, rows = fs.open(url, 'wb'), iter([b'new'])\ndef step():\n try: return f.write(next(rows))\n"
    " except StopIteration: f.close(); raise\nlist(iter(step, None))",
    "gzip": "with gzip.open(fs.open(url, 'wb'), 'wt') as f: f.write('new')",
    "zip": "with zipfile.ZipFile(fs.open(url, 'wb'), 'w') as f: f.writestr('a', 'new')",
    "numpy": "import numpy; numpy.save(fs.open(url, 'wb'), numpy.arange(9))",
}
if control:
    cases = {"plain": "with fs.open(url, 'wb') as f: f.write(b'new')"}
for name, code in cases.items():
    fs.pipe(f"demo/{name}", b"old")
    start = f"import fsspec, gzip, sys, zipfile\nfs, url = fsspec.filesystem('keel'), 'keel://demo/{name}'\n"
    if subprocess.call([sys.executable, "-c", start + code]) == 0 and fs.cat(f"demo/{name}") == b"old":
        bugs.append(f"{name}: the program exited with 0, and nothing was saved")
end(bugs)
