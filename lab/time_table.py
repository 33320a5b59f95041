#!/usr/bin/env python3
"""Prints where the time of a run on several machines went, as Markdown.

    lab/time_table.py --hosts hosts run/

The folder is the one that `machines.py` gathered. For the stages of a save, give that run `--stages`.
"""

import argparse
import json
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

from machines import Host, read_hosts

PHASES = ["preload", "run", "audit"]

# Each column's heading, its counter in rates.json, and what that is divided by.
RATES = [
    ("computing", "user", 1),
    ("in the kernel", "kernel", 1),
    ("waiting for the disk", "iowait", 1),
    ("idle", "idle", 1),
    ("taken by the host", "stolen", 1),
    ("Keel's threads that queue for a core", "queued", 1),
    ("disk busy", "disk_busy", 1),
    ("sent, MB/s", "sent_bytes", 1e6),
    ("written, MB/s", "written_bytes", 1e6),
]


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def print_table(headings: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in [headings, ["---"] * len(headings), *rows]:
        print("|", " | ".join(map(str, row)), "|")
    print()


class Timings:
    """What the histories of all machines say, in seconds."""

    def __init__(self, hosts: list[Host], run: Path) -> None:
        self.began: dict[str, float] = defaultdict(lambda: math.inf)
        self.ended: dict[str, dict[str, float]] = defaultdict(dict)
        self.counts: dict[str, dict[str, int]] = defaultdict(lambda: defaultdict(int))
        self.waits: dict[str, list[float]] = defaultdict(list)
        for host in hosts:
            for history in (run / host.name).glob("history*.jsonl"):
                with history.open() as lines:
                    for line in lines:
                        self.add(host.name, line)

    def add(self, machine: str, line: str) -> None:
        operation = json.loads(line)
        phase = operation["phase"]
        end = operation["end_us"] / 1e6
        self.began[phase] = min(self.began[phase], operation["start_us"] / 1e6)
        self.ended[phase][machine] = max(self.ended[phase].get(machine, end), end)
        self.counts[phase][machine] += 1
        if phase == "run" and "stream" in operation:
            is_answered = operation["outcome"] in ("ok", "absent", "conflict")
            self.waits[operation["op"]].append(end - operation["due_us"] / 1e6 if is_answered else math.inf)

    def print_phases(self) -> None:
        rows = []
        for phase in filter(self.ended.__contains__, PHASES):
            took = {machine: end - self.began[phase] for machine, end in self.ended[phase].items()}
            times = [f"{percentile(took.values(), share):.2f}" for share in (0.5, 0.9, 1)]
            last = max(took, key=took.__getitem__)
            counts = self.counts[phase]
            work = f"{counts[last] / statistics.mean(counts.values()):.2f}"
            rows.append([phase, f"{sum(counts.values()):,}", *times, last, work])
        headings = ["phase", "operations", "half had finished, s", "90%", "all", "the last", "its work, over the mean"]
        print_table(headings, rows)

    def print_requests(self) -> None:
        rows = []
        for kind, waits in sorted(self.waits.items()):
            times = [f"{1000 * percentile(waits, share):.1f}" for share in (0.5, 0.9, 0.99)]
            rows.append([kind, f"{len(waits):,}", *times, waits.count(math.inf)])
        print_table(["request", "count", "median wait, ms", "90%", "99%", "unanswered"], rows)


def print_machines(hosts: list[Host], run: Path) -> None:
    """Each cell is the mean of a role's machines, and then their highest."""
    by_role = defaultdict(list)
    for host in hosts:
        by_role[host.role].append(json.loads((run / host.name / "rates.json").read_text()))
    rows = []
    for heading, counter, unit in RATES:
        columns = [[rates[counter] / unit for rates in machines] for machines in by_role.values()]
        rows.append([heading, *(f"{statistics.mean(column):.2f} ({max(column):.2f})" for column in columns)])
    print_table(["cores of a machine: mean (highest)", *by_role], rows)


def print_stages(run: Path) -> None:
    for report in run.glob("*/report.json"):
        if stages := json.loads(report.read_text()).get("stages"):
            rows = [[it["stage"], it["middle"], it["slowest"]] for it in stages["stages"]]
            followed = f"{stages['followed']:,} of {stages['saves']:,} saves"
            print_table([f"stage, of {followed}", "the middle half, ms", "the slowest 1%"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", type=Path, required=True, help="the hosts file of the run")
    parser.add_argument("run", type=Path)
    args = parser.parse_args()
    hosts = read_hosts(args.hosts)
    timings = Timings(hosts, args.run)
    timings.print_phases()
    timings.print_requests()
    print_machines(hosts, args.run)
    print_stages(args.run)


if __name__ == "__main__":
    main()
