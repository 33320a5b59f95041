#!/usr/bin/env python3
# marks: timing alone; needs: root ip tc nft
"""Six per cent of the peak, at four sites behind links of 80 Mbit/s, is carried. After a pause of 2 s the saves recover, and in some runs the reads do not.
Usage: G5b.py [control]. Needs `keel-lab` on the path, root (for --wan packets), and seven idle cores. `control` leaves the pause out.
Exits 1 if over 1% of the reads that are due 63 to 83 s after the pause get no answer, and 2 if the load is not carried before it."""
import glob, json, os, shutil, signal, subprocess, sys, tempfile, time

SITES = """[sites]
hamburg = { continent = "europe" }\nbergen = { continent = "europe" }\nlisbon = { continent = "europe" }\nboston = { continent = "america" }
[round_trip_ms]\nhamburg = { bergen = 30, lisbon = 44, boston = 88 }\nbergen = { lisbon = 58, boston = 96 }\nlisbon = { boston = 92 }\n"""
SIZE = "size = { median = 3072, sigma = 1.2, max = 1048576 }"
PEAK = [("create", 2200, f"at_home = 0.8\n{SIZE}"), ("save", 2100, f"file_zipf = 0.9\nat_home = 0.8\n{SIZE}"),
        ("save_if", 400, "file_zipf = 0.7\nat_home = 0.7\nsize = { median = 1024, sigma = 0.8, max = 32768 }"), ("delete", 300, "at_home = 0.8"),
        ("read", 45000, "file_zipf = 0.9\nat_home = 0.7\nrecent = 0.1\nown = 0.1"),
        ("read_range", 4000, "file_zipf = 0.7\nat_home = 0.7\nsize = { median = 4096, sigma = 1.0, max = 262144 }"),
        ("read_missing", 5000, "at_home = 0.7"), ("fresh_read", 4500, "file_zipf = 0.9\nat_home = 0.6\nrecent = 0.3"),
        ("list", 1000, "at_home = 0.8"), ("read_version", 500, "file_zipf = 0.5\nat_home = 0.5")]
workload = f"""seed = 1\nwarmup_s = 1\nduration_s = 200\nusers = 700\nprojects = 40\nfiles = 6000\nfaults_tolerated = 1\nproject_zipf = 0.8
cache_share = 0.25\n[network]\nprimary_mbit_s = 80\nmtu = 9000\n[preload]\n{SIZE}\n"""
for op, per_s, more in PEAK: workload += f'[[traffic]]\nop = "{op}"\nper_s = {per_s}\nfrom_s = 0\nramp_s = 15\n{more}\n'
for role in [] if "control" in sys.argv else ["secondary", "primary"]:
    workload += f'[[fault]]\nat_s = 35\nuntil_s = 37\ndo = "pause"\ntarget = {{ role = "{role}", count = 1000 }}\n'

folder = tempfile.mkdtemp()
open(f"{folder}/load.toml", "w").write(workload); open(f"{folder}/sites.toml", "w").write(SITES)
lab = subprocess.Popen("keel-lab run load.toml --topology sites.toml --load 0.06 --wan packets --sharing user --any-core --out run -- touch began".split(),
                       cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
try:
    for _ in range(900):
        if os.path.exists(f"{folder}/began"): break
        time.sleep(0.1)
    else: sys.exit(2)
    time.sleep(152)
    lines = [line for file in glob.glob(f"{folder}/run/history-run*.jsonl") for line in open(file) if line.endswith("\n")]
finally:
    lab.send_signal(signal.SIGINT); lab.wait(); shutil.rmtree(folder, ignore_errors=True)

waits = {}
for it in map(json.loads, lines):
    kind = "reads" if "read" in it["op"] or it["op"] == "list" else "saves"
    wait = (it["end_us"] - it["due_us"]) / 1e6 if it["outcome"] in ("ok", "absent", "conflict") else float("inf")
    waits.setdefault((kind, it["due_us"] // 10_000_000 * 10), []).append(wait)
def unanswered(*key): return waits[key].count(float("inf")) / len(waits[key])
def median(*key): return sorted(waits[key])[len(waits[key]) // 2]
for start in range(20, 120, 10):
    print(f"from {start:3} s:", "; ".join(f"{kind} wait {median(kind, start):6.3f} s, and {unanswered(kind, start):3.0%} get no answer" for kind in ("saves", "reads")))
if unanswered("saves", 20) or median("saves", 20) > 1: sys.exit(2)
sys.exit(int(min(unanswered("reads", 100), unanswered("reads", 110)) > 0.01))
