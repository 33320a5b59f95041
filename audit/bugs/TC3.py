#!/usr/bin/env python3
# marks: timing slow; needs: root mkfs.ext4 /dev/loop-control
"""One member is off for 90 s. Meanwhile the other three lose power, and start again. It then comes back.
With --control they are only killed."""

import fcntl
import os
import signal
import struct
import sys
import time

sys.path.insert(0, os.environ["KEEL_REPO"] + "/audit/bugs")
import cluster

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)

cluster.enter()
others = ["a-1", "b-1", "c-1"]
c = cluster.Cluster([*others, "d-1"], disks=600)
c.enrol("una")
c.must("una", "project", "create", "ppp", "--home", "a")
time.sleep(12)
c.stop("d-1", g=signal.SIGTERM)
c.must("una", "cp", "-", "keel://ppp/f", input="x")
time.sleep(60)
c.stop(*others)
if "--control" not in sys.argv:
    for name in others:
        disk = os.open(name, os.O_RDONLY)
        fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH)
        os.close(disk)
        cluster.sh(f"umount {name}")
        c.mount(name)
c.start(*others)
c.must("una", "cp", "-", "keel://ppp/g", input="x")
time.sleep(20)
open("d-1.log", "w").close()
c.start("d-1")
c.well() or cluster.unsure("not well")
copies = [line for line in open("d-1.log") if 'ring=1 event="copied_state"' in line]
print("".join(copies) or "it replayed the project's ring")
sys.exit(1 if copies else 0)
