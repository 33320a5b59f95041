#!/usr/bin/env bash
# marks: timing; needs: root strace
top=$(mktemp -d) || exit 2
trap 'rm -rf "$top"' EXIT
cd "$top" || exit 2
cat > inside.py <<'PY'
import os, subprocess, sys, fsspec, keel
control, bugs, fs = "--control" in sys.argv, [], fsspec.filesystem("keel")
def sh(command, check=True): return subprocess.run(command, shell=True, check=check, stdout=subprocess.PIPE, text=True).stdout
def run(name, code):
    """Runs a program that writes over a file holding OLD. Gives its exit code, and what the file then holds."""
    url = "keel://demo/" + name
    fs.pipe(url, b"OLD")
    start = f"import fsspec, sys, keel\nfs, U, control = fsspec.filesystem('keel'), {url!r}, {control}\n"
    result = subprocess.run([sys.executable, "-c", start + code], capture_output=True).returncode, fs.cat(url)
    print(name, result[0], result[1][:20])
    return result

import time
sh("echo 1 | keel cp - keel://demo/a")
loop = "trap exit TERM; while :; do echo x | keel cp - keel://demo/$$ > /dev/null; done"
jobs = [subprocess.Popen(["bash", "-c", loop]) for _ in range(0 if control else 4)]
try:
    time.sleep(2)
    slow = "strace -f --seccomp-bpf -o calls -e trace=getdents64 -e inject=getdents64:delay_enter=20000"
    for _ in range(2):
        began = time.time()
        got = sh(f"{slow} timeout -s KILL 10 keel --timeout 2s cat keel://demo/a", check=False)
        took = time.time() - began
        most = max(len(files) for _, _, files in os.walk(os.environ["KEEL_HOME"]))
        print(f"read {got!r} in {took:.1f} s, with {open('calls').read().count('getdents64(')} calls; {most} files in a folder")
        assert got or took > 10
        if took > 10: bugs.append("the read hung for 10 s")
finally:
    for job in jobs: job.terminate(); job.wait()

print("BUG: " + ", ".join(bugs) if bugs else "RIGHT")
sys.exit(41 if bugs else 0)
PY
keel demo -- python3 inside.py "$@"
case $? in 0) exit 0 ;; 41) exit 1 ;; *) exit 2 ;; esac
