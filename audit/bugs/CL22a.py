#!/usr/bin/env python3
# marks: timing; needs: root
"""Only a worker uses Keel, and its unclosed file is dropped. With --control it closes the file."""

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
        file.write(f"import fsspec\nU, control = {url!r}, {demo.control}\n{code}")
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


WORK = """
import concurrent.futures, json, multiprocessing, sys
def work(n):
    file = fsspec.filesystem('keel').open(U, 'w')
    json.dump(n, file)
    control and file.close()
if __name__ == '__main__':
"""
cases = {
    "pool": "    with multiprocessing.Pool(1) as pool: pool.map(work, [7])",
    "executor": "    with concurrent.futures.ProcessPoolExecutor(1) as pool: pool.submit(work, 7).result()",
    "process": "    p = multiprocessing.Process(target=work, args=[7]); p.start(); p.join(); sys.exit(p.exitcode)",
}
for case, program in cases.items():
    ended, holds = run(case, WORK + program)
    if ended.returncode == 0 and holds != b"7":
        bugs.append(f"{case}: exit code 0, and nothing was saved")
demo.end(bugs)
