#!/usr/bin/env python3
# marks: timing
"""Honest users save and read small files. No server fails or lies, and only so many saves are open at once.
Exits 1 if a secondary takes more than the 100 MB that it is set to, and 2 if a minute did not let enough saves through to tell."""
import glob, os, signal, subprocess, sys, time

SETTING_BYTES, ENOUGH_SAVES = 100_000_000, 150_000
SITES = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../lab/four-sites.toml")
WORKLOAD = f"""seed = 73\nwarmup_s = 1\nduration_s = 60\nusers = 64\nprojects = 4\nfiles = 20000\nfaults_tolerated = 1
[cluster]\nsecondaries_per_site = 1\nsecondary_memory_bytes = {SETTING_BYTES}
[preload]\nsize = {{ median = 256 }}
[[traffic]]\nop = "save"\nper_s = 5000\nin_flight = 64\nsize = {{ median = 256 }}
[[traffic]]\nop = "read"\nper_s = 500\n"""

def resident_bytes(pid):
    return next(int(line.split()[1]) for line in open(f"/proc/{pid}/status") if line.startswith("VmRSS")) * 1024

def secondaries_of(pid):
    children = " ".join(open(file).read() for file in glob.glob(f"/proc/{pid}/task/*/children")).split()
    return [child for child in children if open(f"/proc/{child}/cmdline").read().endswith("-s0\0")]

open("load.toml", "w").write(WORKLOAD)
command = ["keel-lab", "run", "load.toml", "--topology", SITES, "--any-core", "--out", "run", "--", "touch", "began"]
lab, until, most = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL), time.monotonic() + 60, 0
try:
    while most <= SETTING_BYTES and time.monotonic() < until and lab.poll() is None:
        time.sleep(1)
        if os.path.exists("began"):
            most = max(map(resident_bytes, secondaries_of(lab.pid)))
    saves = sum('"op":"save"' in line for file in glob.glob("run/history-run*.jsonl") for line in open(file))
finally:
    lab.send_signal(signal.SIGINT); lab.wait()
print(f"after {saves} saves, a secondary takes {most / 1e6:.0f} MB")
sys.exit(1 if most > SETTING_BYTES else 0 if saves >= ENOUGH_SAVES else 2)
