#!/usr/bin/env python3
# marks: timing; needs: root nft
"""`recover` gives up, and says that no member gives content, while that content is being copied. Needs root."""

import os
import re
import sys
import time

import cluster

cluster.enter()
control = "--control" in sys.argv
c = cluster.Cluster(["a-1", "b-1", "c-1", "d-1"])
c.enrol("una")
c.must("una", "project", "create", "p", "--home", "a")
c.prepare(["a-2", "b-2"])
c.must("admin", "admin", "add", "cluster.toml", "--yes")
c.install(["a-2", "b-2"])
c.well() or cluster.unsure("not well")
c.stop("d-1")
files = {f"keel://p/{i}": os.urandom(6_000_000).hex() for i in range(10)}
for name, text in files.items():
    c.must("una", "cp", "-", name, input=text)

# A site and one more member are lost, which P86 covers.
c.stop("a-1", "b-1")
# c-1, which alone has the bytes, sends at 16 Mbit/s.
if not control:
    cluster.sh("ip link set lo mtu 1500")
    cluster.sh("tc qdisc add dev lo root handle 1: htb")
    cluster.sh("tc class add dev lo parent 1: classid 1:1 htb rate 16mbit")
    cluster.sh("tc qdisc add dev lo parent 1:1 bfifo limit 200k")
    cluster.sh("nft add table ip t")
    cluster.sh("nft 'add chain ip t o { type filter hook output priority 0; }'")
    cluster.sh("nft add rule ip t o meta skgid 7402 meta priority set 1:1")
c.start("d-1")
time.sleep(3)
began = time.time()
r = c.k("admin", "admin", "recover", "--lost", "a-1,b-1", "--yes", timeout=600)
print(f"recover: {r.returncode} after {time.time() - began:.0f} s", *re.findall(r".*ring 1:.*", r.stderr), sep="\n")
print(*re.findall(r".*ring 1:.*", c.k("admin", "status").stdout), sep="\n")
sys.exit(0 if r.returncode == 0 else 1 if "no member gives it them" in r.stderr else 2)
