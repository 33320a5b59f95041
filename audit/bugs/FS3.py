#!/usr/bin/env python3
# marks: timing; needs: root nft tc
# With --control d-1's link is not slow.
import glob
import os
import signal
import subprocess as sp
import sys
import time

from cluster import Cluster, enter, sh, unsure

enter()
control = "--control" in sys.argv
P = ["a-1", "b-1", "c-1", "d-1"]
sh("ip link set lo mtu 1500 gso_max_size 1500")
c = Cluster(P, config="threads=1")
c.enrol("u")
c.must("u", "project", "create", "p", "--home", "a")
if not control:  # d-1 receives 20 Mbit/s.
    sh(
        "tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 20mbit && "
        "tc qdisc add dev lo parent 1:1 pfifo limit 200"
    )
    p = c.port["d-1"]
    rules = f"meta skgid {p} ct direction original ct mark set 1\n"
    rules += f"ct mark 1 ct direction reply meta priority set 1:1\ntcp dport {p} meta priority set 1:1\n"
    sp.run(
        ["nft", "-f", "-"],
        input="table ip t {\nchain o {\ntype filter hook output priority 0;\n" + rules + "}\n}\n",
        text=True,
        check=True,
    )
c.stop("d-1", g=signal.SIGTERM)
c.start("d-1")
c.well() or unsure("not well")
os.mkdir("w")
[open(f"w/{i}", "wb").write(os.urandom(200000)) for i in range(600)]
c.must("u", "cp", "-r", "w/", "keel://p/")
sh("rm -r w")
t = time.time()
wrong = 0
while time.time() < t + 45:
    s = c.k("admin", "status", "--full", "100")
    ok = c.k("admin", "admin", "ok-to-stop", "a-1")
    health = sh("curl -m3 -s 127.0.0.1:8403/health", False).stdout.strip()
    has = sum(map(os.path.getsize, glob.glob("d-1/data/packs/*"))) // 10**6
    since = round(time.time() - t)
    print(
        f"{since} s: d-1 has {has} of 120 MB | status {s.returncode} | ok-to-stop a-1 {ok.returncode} | health {health}"
    )
    wrong += since >= 15 and has < 90 and ok.returncode == s.returncode == 0
    time.sleep(4)
if wrong:
    print("BUG: d-1 counts as a whole copy while it knows that it lacks hundreds of saved files")
    sys.exit(1)
print("RIGHT")
