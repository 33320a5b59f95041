#!/usr/bin/env python3
# marks: timing; needs: root nft
# With --control the disk does not hang.
import os
import re
import sys
from concurrent.futures import ThreadPoolExecutor

import keel
from cluster import Cluster, enter, sh, unsure

enter()
control = "--control" in sys.argv
c = Cluster(["a-1", "b-1", "c-1", "d-1", "b-s"], config="threads=1")
c.enrol("u")
c.must("u", "project", "create", "p", "--home", "a")
c.stop("b-s")
sh("rm -r b-s/data; mkdir b-s/data; truncate -s 1G b-s/data.img; mkfs.ext4 -q b-s/data.img")
c.mount("b-s/data")
os.rmdir("b-s/data/lost+found")
sh("echo 'memory_bytes=\"128MiB\"' >> b-s/server.toml")
c.start("b-s")
c.well() or unsure("not well")
p = keel.Keel(profile=c.top + "/u").project("p")
most = 0
try:
    control or sh("fsfreeze -f b-s/data")
    for lot in range(8):
        with ThreadPoolExecutor(24) as pool:
            list(
                pool.map(
                    lambda i, lot=lot: p.write(
                        f"{lot}{i:05}-" + os.urandom(450).hex(), b"", metadata={"m": "x" * 1900}
                    ),
                    range(8000),
                )
            )
        if c.p["b-s"].poll() is not None:
            print("RIGHT: the secondary has stopped")
            sys.exit(0)
        rss = int(re.search(r"VmRSS:\s*(\d+)", open(f"/proc/{c.p['b-s'].pid}/status").read())[1]) >> 10
        most = max(most, rss)
        print(8000 * (lot + 1), "saves:", rss, "MiB")
    print("/health:", sh(f"curl -m3 -s 127.0.0.1:{c.port['b-s'] + 1000}/health", False).stdout.strip())
    print("BUG:" if most > 160 else "RIGHT:", f"the secondary took {most} MiB of its 128")
    sys.exit(most > 160)
finally:
    sh("fsfreeze -u b-s/data", False)
