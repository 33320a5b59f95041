#!/usr/bin/env python3
# marks: timing; needs: root strace
import subprocess
import time

from demo import control, end, enter, sh

enter()
sh("echo 1 | keel cp - keel://demo/a")
loop = "trap exit TERM; while :; do echo x | keel cp - keel://demo/$$ > /dev/null; done"
jobs = [subprocess.Popen(["bash", "-c", loop]) for _ in range(0 if control else 4)]
try:
    time.sleep(2)
    slow = "strace -f --seccomp-bpf -o /dev/null -e trace=getdents64 -e inject=getdents64:delay_enter=20000"
    began = time.time()
    done = sh(f"{slow} timeout -s KILL 20 keel --timeout 2s cat keel://demo/a", check=False)
    took = time.time() - began
finally:
    for job in jobs:
        job.terminate()
        job.wait()
print(f"exit {done.returncode} after {took:.1f} s")
assert took > 20 or done.returncode != 127
end(["the read hung for 20 s"] if took > 20 else [])
