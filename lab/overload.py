#!/usr/bin/env python3
"""Offers a cluster more saves than it carries, and checks that it goes on answering. Needs `keel-lab` on the path.

A rising load first finds what is carried. Then, for each multiple of that, the load is half of what is carried for 5 s,
the multiple for 30 s, and half again for 15 s. The primaries share the first cores that this may use, and the clients
have the others. It exits with 1 unless, for each multiple:

- the overload's last 20 s answered 90% of what is carried;
- 99% of the saves that failed did so within 2 s;
- 10 s after the overload no save fails, and the median wait is at most half as long again as before;
- no leader was replaced, and the lab found every promise kept.
"""

import argparse
import contextlib
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

START, END, LAST = 5, 35, 50
RAMP = 30
SIZE = "size = { median = 1024, sigma = 0.8, max = 32768 }"


class Save(NamedTuple):
    due: float
    end: float
    is_answered: bool


class Run(NamedTuple):
    saves: list[Save]
    leaders_replaced: int
    is_sound: bool

    def answered(self, start: float, end: float) -> float:
        return sum(it.is_answered and start <= it.end < end for it in self.saves) / (end - start)

    def waits(self, start: float, end: float, is_answered: bool) -> list[float]:
        return sorted(it.end - it.due for it in self.saves if it.is_answered == is_answered and start <= it.due < end)


def quantile(waits: list[float], share: float) -> float:
    return waits[int(share * (len(waits) - 1))] if waits else math.nan


def hold_primaries(cores: set[int], seconds: float) -> None:
    """Runs beside the load. The audit then has the clients' cores."""
    children = " ".join(it.read_text() for it in Path(f"/proc/{os.getppid()}/task").glob("*/children")).split()
    primaries = [it for it in children if Path(f"/proc/{it}/cmdline").read_text().endswith("-p0\0")]
    if not primaries:
        sys.exit("found no primary")
    for allowed, pause in ((cores, seconds), (cores | os.sched_getaffinity(0), 0)):
        for task in [task for it in primaries for task in os.listdir(f"/proc/{it}/task")]:
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(task), allowed)
        time.sleep(pause)


def run(args: argparse.Namespace, seconds: int, streams: list[str]) -> Run:
    cores = [str(it) for it in sorted(os.sched_getaffinity(0))]
    workload = f"seed = {args.seed}\nwarmup_s = 3\nduration_s = {seconds}\nusers = {args.separate or 400}\n"
    workload += f"projects = {40 if args.separate else 4 * args.faults}\nfiles = 4000\n"
    workload += f"faults_tolerated = {args.faults}\n"
    workload += f"[cluster]\nsecondaries_per_site = 1\n[preload]\n{SIZE}\n"
    workload += "".join(f'[[traffic]]\nop = "save"\nat_home = 0.8\n{SIZE}\n{stream}\n' for stream in streams)
    sites = Path(__file__).resolve().with_name("four-sites.toml" if args.faults == 1 else "tidewater.toml")
    with contextlib.ExitStack() as cleanup:
        folder = tempfile.mkdtemp(dir=args.keep or "/dev/shm")
        if not args.keep:
            cleanup.callback(shutil.rmtree, folder)
        Path(folder, "load.toml").write_text(workload)
        command = ["taskset", "-c", ",".join(cores[args.cores :]), "keel-lab", "run", "load.toml", "--any-core"]
        command += ["--topology", str(sites), "--sharing", "user" if args.separate else "lab"]
        command += ["--wan", args.wan, *[f"--set={line}" for line in args.set]]
        command += ["--", sys.executable, str(Path(__file__).resolve()), "hold", str(seconds), *cores[: args.cores]]
        lab = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)
        saves = []
        for history in Path(folder, "run").glob("history-run*.jsonl"):
            with history.open() as lines:
                records = (it for it in map(json.loads, lines) if it["phase"] == "run" and it["op"] == "save")
                saves += [Save(it["due_us"] / 1e6, it["end_us"] / 1e6, it["outcome"] == "ok") for it in records]
        if not (report := Path(folder, "run/report.json")).exists():
            sys.exit(lab.stdout + lab.stderr)
        changes = json.loads(report.read_text())["leader_changes"]
    result = Run(saves, len(changes), lab.returncode == 0)
    if args.verbose:
        print(lab.stdout, lab.stderr, "from_s offered answered median_s p99_s failed p99_s", sep="\n")
        for start in range(0, seconds, 5):
            good, bad = (result.waits(start, start + 5, is_answered) for is_answered in (True, False))
            print(
                f"{start:6} {len(good + bad) // 5:7} {result.answered(start, start + 5):8.0f}",
                f"{quantile(good, 0.5):8.2f} {quantile(good, 0.99):5.2f}",
                f"{len(bad) // 5:6} {quantile(bad, 0.99):5.2f}",
            )
    return result


def find_carried(args: argparse.Namespace) -> int:
    """The most that any 3 s answered, with no failure and a median wait of under a second."""
    ramp = run(args, RAMP, [f"per_s = {args.ramp}\nfrom_s = 0\nramp_s = {RAMP}"])
    spans = [(start, start + 3) for start in range(RAMP - 2)]
    held = [it for it in spans if not ramp.waits(*it, False) and quantile(ramp.waits(*it, True), 0.5) < 1]
    if not held or held[-1] == spans[-1]:
        sys.exit("all of the ramp was carried, or none of it: change --ramp")
    return int(max(ramp.answered(*it) for it in held))


def holds(args: argparse.Namespace, carried: int, times: float) -> bool:
    more = f"per_s = {int(carried * (times - 0.5))}\nfrom_s = {START}\nuntil_s = {END}"
    result = run(args, LAST, [f"per_s = {carried // 2}", more])
    share, failed = result.answered(END - 20, END) / carried, result.waits(0, LAST, False) or [0]
    before, after = (quantile(result.waits(start, start + 5, True), 0.5) for start in (0, END + 10))
    failed_after = len(result.waits(END + 10, LAST, False))
    is_met = share >= 0.9 and quantile(failed, 0.99) <= 2 and after <= 1.5 * before and not failed_after
    is_met = is_met and result.is_sound and not result.leaders_replaced
    print(
        f"{times:g} x {carried}: {share:.0%} answered;",
        f"failures p99 {quantile(failed, 0.99):.1f} s, most {failed[-1]:.1f};",
        f"median {before:.2f} s, then {after:.2f} with {failed_after} failed;",
        f"{result.leaders_replaced} replaced:",
        "met" if is_met else "MISSED" if result.is_sound else "VOID OR BROKEN",
        flush=True,
    )
    return is_met


def main() -> None:
    if sys.argv[1:2] == ["hold"]:
        hold_primaries(set(map(int, sys.argv[3:])), float(sys.argv[2]))
        return
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("times", type=float, nargs="*", default=[2, 4], help="the multiples (default: 2 4)")
    parser.add_argument("--carried", type=int, help="saves a second, if known")
    parser.add_argument("--ramp", type=int, default=8000, help="where the rising load ends")
    parser.add_argument("--faults", type=int, choices=[1, 2], default=1)
    parser.add_argument("--separate", type=int, default=0, metavar="USERS", help="clients, and no gateways")
    parser.add_argument("--cores", type=int, default=1, help="for all primaries together")
    parser.add_argument("--set", action="append", default=[], help="a line of workload: network.primary_mbit_s=25")
    parser.add_argument("--wan", default="builtin", help="packets, as root, if links are the limit")
    parser.add_argument("--seed", type=int, default=5)
    parser.add_argument("--keep", metavar="FOLDER", help="leave each run's history and data in this folder")
    parser.add_argument("--verbose", action="store_true", help="print the lab's report, and a line for each 5 s")
    args = parser.parse_args()
    carried = args.carried or find_carried(args)
    verdicts = [holds(args, carried, times) for times in args.times]
    sys.exit(not all(verdicts))


if __name__ == "__main__":
    main()
