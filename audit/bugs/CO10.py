#!/usr/bin/env python3
# marks: timing; needs: root nft
# With --control the content disk does not hang.
import os
import signal
import sys
import time

from cluster import Cluster, enter, sh, unsure

enter()
control = "--control" in sys.argv
P = ["a-1", "b-1", "c-1", "d-1"]
c = Cluster(P)
c.enrol("u")
c.must("u", "project", "create", "p")
c.stop("b-1")
sh("mkdir disk; truncate -s 1G disk.img; mkfs.ext4 -q disk.img")
c.mount("disk")
sh(f"mkdir disk/keel; echo 'content_folders=[\"{c.top}/disk/keel\"]' >> b-1/server.toml")
c.start("b-1")
c.well() or unsure("not well")


def save():
    open("f", "wb").write(os.urandom(200000))
    return c.k("u", "cp", "f", "keel://p/f")


try:
    control or sh("fsfreeze -f disk")
    for _ in range(12):
        save().returncode == 0 or unsure("a save with one hung disk")
        time.sleep(5)
    status = c.k("admin", "status", "--full", "100")
    print("status:", status.returncode, status.stdout.split("\n")[0])
    print("b-1's /health:", sh(f"curl -m3 -s 127.0.0.1:{c.port['b-1'] + 1000}/health", False).stdout.strip())
    ok = c.k("admin", "admin", "ok-to-stop", "c-1")
    print("ok-to-stop c-1:", ok.returncode, ok.stdout.strip())
    if ok.returncode and status.returncode:
        print("RIGHT: the hung disk is noticed")
        sys.exit(0)
    c.stop("c-1", g=signal.SIGTERM)
    r = save()
    print("the save:", r.returncode, r.stderr.strip())
    if r.returncode == 0:
        print("RIGHT: the ring saves")
        sys.exit(0)
    print(
        "BUG: a minute into the hang all was said to be well, and one orderly stop then ends every save of over 64 KiB"
    )
    sys.exit(1)
finally:
    sh("fsfreeze -u disk", False)
