#!/usr/bin/env python3
# marks: timing; needs: root
import os
import subprocess

from demo import control, end, enter, sh

enter()
failed = 0
sh("mkdir d; for n in $(seq 5); do echo $n > d/$n; done")
for run in range(300):
    reader = subprocess.Popen(
        "cat d/*" if control else f"keel cp -r d keel://demo/d{run}", shell=True, stdout=subprocess.DEVNULL
    )
    while reader.poll() is None:
        for n in range(1, 6):
            try:
                os.close(os.open(f"d/{n}", os.O_WRONLY | os.O_NONBLOCK))
            except BlockingIOError:
                failed += 1
    if failed:
        break
end([f"{failed} opens failed with EAGAIN"] if failed else [])
