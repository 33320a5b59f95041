#!/usr/bin/env python3
# marks: timing alone; needs: pgrep taskset
"""A steady load is carried. It is tripled for two minutes, and the cluster then takes about a minute to carry it again.
Usage: G4b.py [saves a second]. Needs `keel-lab` on the path, seven idle cores and 4 GB of disk.
The eight primaries get three cores. On other machines, choose a rate a little below the most that is carried.
Exits 1 if over 1% of the saves that are due 30 to 40 s after the overload get no answer, and 2 if the load is not carried before it."""
import glob, json, os, shutil, signal, subprocess, sys, tempfile, time

rate = int(next((word for word in sys.argv[1:] if word.isdigit()), 1150))
cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
if len(cores) < 7: sys.exit(2)
size = "size = { median = 1024, sigma = 0.8, max = 32768 }"
def saves(per_s, when=""): return f'[[traffic]]\nop = "save"\nper_s = {per_s}\nfile_zipf = 0.9\nat_home = 0.8\n{size}\n{when}\n'
workload = f"""seed = 1\nwarmup_s = 10\nduration_s = 260\nusers = 1000\nprojects = 120\nfiles = 2400\nfaults_tolerated = 2\nproject_zipf = 0.8
[cluster]\nsecondaries_per_site = 1\n[preload]\n{size}\n""" + saves(rate // 2) + saves(rate // 2, "from_s = 0\nramp_s = 10")
workload += saves(2 * rate, "from_s = 30\nuntil_s = 150")

folder = tempfile.mkdtemp()
open(f"{folder}/load.toml", "w").write(workload)
lab = subprocess.Popen(["taskset", "-c", ",".join(cores[3:7]), "keel-lab", "run", "load.toml", "--sharing", "user", "--any-core",
                        "--out", "run", "--", "touch", "began"], cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
def primaries(): return subprocess.run(["pgrep", "-P", str(lab.pid), "-f", "serve .*-p0"], capture_output=True, text=True).stdout.split()
def wait_until(is_so, seconds):
    for _ in range(seconds * 10):
        if is_so(): return
        time.sleep(0.1)
    sys.exit(2)
def largest():
    return max(int(line.split()[1]) for pid in primaries() for line in open(f"/proc/{pid}/status") if "VmRSS" in line) // 1024
try:
    wait_until(lambda: len(primaries()) == 8, 30)
    time.sleep(0.5)
    for pid in primaries(): subprocess.run(["taskset", "-apc", ",".join(cores[:3]), pid], stdout=subprocess.DEVNULL)
    wait_until(lambda: os.path.exists(f"{folder}/began"), 60)
    time.sleep(30); before = largest()
    time.sleep(192); print(f"the largest primary took {before} MiB at 30 s, and {largest()} MiB at 220 s")
    lines = [line for file in glob.glob(f"{folder}/run/history-run*.jsonl") for line in open(file) if line.endswith("\n")]
finally:
    lab.send_signal(signal.SIGINT); lab.wait(); shutil.rmtree(folder, ignore_errors=True)

history, unanswered = [it for it in map(json.loads, lines) if it["op"] == "save" and it["phase"] == "run"], {}
for start in range(10, 190, 10):
    due = [it for it in history if start <= it["due_us"] / 1e6 < start + 10]
    waits = sorted((it["end_us"] - it["due_us"]) / 1e6 if it["outcome"] == "ok" else float("inf") for it in due)
    unanswered[start] = waits.count(float("inf")) / len(waits)
    print(f"from {start:3} s: {len(due) // 10:4} saves a second, median wait {waits[len(waits) // 2]:5.1f} s, {unanswered[start]:4.0%} got no answer")
    if start == 10 and (unanswered[start] or waits[len(waits) // 2] > 1): sys.exit(2)
sys.exit(int(unanswered[180] > 0.01))
