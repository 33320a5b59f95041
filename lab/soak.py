#!/usr/bin/env python3
"""Soaks two clusters side by side, under load and faults, and judges their memory. One has ten times the other's files.

It needs `keel` and `keel-lab` on PATH, Linux, about four cores, and 8 GB of disk for each hour. It exits with 1 unless
every promise is kept, no server passes `memory_bytes` by over a tenth, and memory is flat in the second half.
In a run of under half an hour the caches are still filling, so the last of these may fail.
"""

import argparse
import filecmp
import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
import tomllib
import urllib.request
from dataclasses import asdict, dataclass
from pathlib import Path
from statistics import fmean

HERE = Path(__file__).resolve().parent
MIB = 1 << 20
SAMPLE_EVERY_S = 2
# From the run's third quarter to its last, memory may rise by this share of the limit.
FLAT = 0.03

# Each fault, with its target and whether it lasts. A restart would hide a leak, so Hamburg and Bergen have none.
FAULTS = [
    ("kill", 'site = "lisbon", role = "primary"', True),
    ("pause", 'site = "hamburg", role = "primary"', True),
    ("kill", 'site = "boston", role = "secondary"', True),
    ("cut_off", 'site = "bergen"', True),
    ("restart", 'site = "lisbon", role = "primary"', False),
    ("wipe_disk", 'site = "boston", role = "primary"', False),
    ("pause", 'site = "hamburg", role = "secondary"', True),
    ("wipe_disk", 'site = "lisbon", role = "secondary"', False),
]
NEVER_RESTARTED = ["hamburg-p0", "bergen-p0", "hamburg-s0", "bergen-s0"]


@dataclass
class Sample:
    seconds: float
    server: str
    uses: dict[str, float]

    def resident(self) -> float:
        return sum(self.uses.values())

    def uncached(self) -> float:
        """The caches give way to whatever else grows, so a leak shows only here."""
        return self.resident() - self.uses["map_cache"] - self.uses["content_cache"]


class Cluster:
    def __init__(self, folder: Path, files: int, port: int, options: argparse.Namespace) -> None:
        self.folder, self.files = folder, files
        self.seconds: int = round(options.minutes * 60)
        self.limit: int = options.mib * MIB
        self.samples: list[Sample] = []
        self.peaks: dict[str, int] = {}
        folder.mkdir(parents=True)
        (folder / "faults.toml").write_text(
            f"duration_s = {self.seconds}\nfiles = {files}\n[cluster]\nfirst_metrics_port = {port}\n"
            f"primary_memory_bytes = {self.limit}\nsecondary_memory_bytes = {self.limit}\n{faults(self.seconds)}"
        )
        command = ["keel-lab", "run", str(HERE / "workloads/soak.toml"), "faults.toml", "--any-core", "--remove-data"]
        command += ["--topology", str(HERE / "four-sites.toml"), "--load", str(options.load)]
        command += ["--", sys.executable, str(HERE / "soak.py"), str(options.minutes), "--churn"]
        with open(folder / "lab.txt", "w") as log:
            self.lab = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log)

    def sample(self) -> None:
        began = self.folder / "began"
        for name, process in servers_of(self.lab.pid).items():
            try:
                peak = re.search(r"VmHWM:\s+(\d+)", (process / "status").read_text())
                self.peaks[name] = max(self.peaks.get(name, 0), int(peak[1]) * 1024 if peak else 0)
                seconds = time.time() - began.stat().st_mtime
                sample = Sample(seconds, name, memory_of(self.folder / "run/servers" / name))
            except OSError:
                continue  # The load has yet to begin, or the server is down or paused.
            self.samples.append(sample)
            with open(self.folder / "samples.jsonl", "a") as samples:
                print(json.dumps(asdict(sample)), file=samples)

    def between(self, server: str, start: float, end: float) -> list[Sample]:
        return [it for it in self.samples if it.server == server and start <= it.seconds / self.seconds < end]

    def judge(self) -> bool:
        print(f"\n## {self.files:,} files at first\n\nMean resident MiB, and in brackets without the caches.\n")
        print("| until minute |", " | ".join(f"{self.seconds * n / 480:.1f}" for n in range(1, 9)), "| peak |")
        print("|---" * 10 + "|")
        for server, peak in sorted(self.peaks.items(), key=lambda item: (item[0][-2:], item[0])):
            eighths = [self.between(server, n / 8, (n + 1) / 8) for n in range(8)]
            cells = ["{:.0f} ({:.0f})".format(*means(eighth)) if eighth else "" for eighth in eighths]
            print(f"| {server} |", " | ".join(cells), f"| {peak / MIB:.0f} |")
        rises = []
        for server in NEVER_RESTARTED:
            third, last = self.between(server, 0.5, 0.75), self.between(server, 0.75, 1)
            if not third or not last:
                print(f"\nFAILED: {server} was not sampled to the end; see {self.folder / 'lab.txt'}")
                return False
            rises += [late - early for early, late in zip(means(third), means(last), strict=True)]
        most = max(self.peaks.values())
        verdicts = [
            (self.lab.returncode == 0, f"the audit and the check of the promises; see {self.folder / 'lab.txt'}"),
            (
                most <= 1.1 * self.limit,
                f"the highest peak is {most / MIB:.0f} MiB, {most / self.limit:.0%} of the limit",
            ),
            (max(rises) * MIB <= FLAT * self.limit, f"the steepest rise in the second half is {max(rises):.1f} MiB"),
        ]
        print()
        for holds, what in verdicts:
            print(f"{'ok' if holds else 'FAILED'}: {what}")
        return all(holds for holds, _ in verdicts)


def means(samples: list[Sample]) -> tuple[float, float]:
    return fmean(it.resident() for it in samples) / MIB, fmean(it.uncached() for it in samples) / MIB


def faults(seconds: int) -> str:
    """Every kind of fault in turn, at least once, and at most two minutes apart."""
    gap = min(120, seconds // (len(FAULTS) + 2))
    text = ""
    for nth, at in enumerate(range(gap, seconds - gap, gap)):
        kind, target, lasts = FAULTS[nth % len(FAULTS)]
        text += f'[[fault]]\nat_s = {at}\ndo = "{kind}"\ntarget = {{ {target} }}\n'
        text += f"until_s = {at + gap // 3}\n" if lasts else ""
    return text


def servers_of(lab: int) -> dict[str, Path]:
    found = {}
    try:
        for children in Path(f"/proc/{lab}/task").glob("*/children"):
            for process in (Path("/proc", child) for child in children.read_text().split()):
                words = (process / "cmdline").read_text().split("\0")
                if words[1:2] == ["serve"]:
                    found[words[2]] = process
    except OSError:
        pass  # A process has just ended. The next sample has the others.
    return found


def memory_of(server: Path) -> dict[str, float]:
    address = tomllib.loads((server / "server.toml").read_text())["metrics"]
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{address}/metrics", timeout=1) as page:
        uses = re.findall(r'^keel_memory_bytes\{use="(\w+)"\} (\d+)', page.read().decode(), re.MULTILINE)
    return {use: float(size) for use, size in uses}


def churn(seconds: float) -> int:
    """Overwrites files in a project whose versions expire, and then reads them back. The lab's own are all kept."""
    until = time.monotonic() + seconds - 10
    Path("began").touch()
    Path("sent").mkdir()
    subprocess.run(["keel", "project", "create", "scratch"], check=True)
    subprocess.run(["keel", "project", "set", "scratch", "--keep-for", "60s"], check=True)
    is_saved = False
    while time.monotonic() < until:
        for nth, size in enumerate([1500] * 300 + [200_000, 2_000_000]):
            Path("sent", str(nth)).write_bytes(os.urandom(random.randint(1, 2 * size)))
        copy = subprocess.run(
            ["keel", "cp", "-r", "sent", "keel://scratch/sent"], stdout=subprocess.DEVNULL, check=False
        )
        is_saved = copy.returncode == 0
        time.sleep(4)
    subprocess.run(["keel", "cp", "-r", "keel://scratch/sent", "read"], stdout=subprocess.DEVNULL, check=True)
    _, different, missing = filecmp.cmpfiles("sent", "read", os.listdir("sent"), shallow=False)
    return int(not is_saved or bool(different or missing))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("minutes", type=float, help="how long the load lasts, from 2 up")
    parser.add_argument("--out", type=Path, default=Path("soak"), help="a new folder for the clusters and the samples")
    parser.add_argument("--files", type=int, default=20_000, help="the smaller cluster's files at the start")
    parser.add_argument("--mib", type=int, default=128, help="every server's memory_bytes, in MiB")
    parser.add_argument("--load", type=float, default=1, help="multiplies the rates of workloads/soak.toml")
    parser.add_argument("--port", type=int, default=19400, help="the first of 20 free ports, for metrics")
    parser.add_argument("--churn", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.churn:
        return churn(options.minutes * 60)
    if options.minutes < 2 or options.out.exists() or not (shutil.which("keel") and shutil.which("keel-lab")):
        parser.error("it needs 2 minutes or more, an --out that does not exist, and keel and keel-lab on PATH")
    sizes = [(options.files, options.port), (10 * options.files, options.port + 10)]
    clusters = [Cluster(options.out / str(files), files, port, options) for files, port in sizes]
    try:
        while running := [cluster for cluster in clusters if cluster.lab.poll() is None]:
            for cluster in running:
                cluster.sample()
            time.sleep(SAMPLE_EVERY_S)
    finally:
        for cluster in clusters:
            cluster.lab.terminate()
    verdicts = [cluster.judge() for cluster in clusters]
    return int(not all(verdicts))


if __name__ == "__main__":
    sys.exit(main())
