#!/usr/bin/env python3
"""Runs `keel-lab` through faults on this machine. Each run must pass this checker, and the lab's own too.

It does the runs whose names contain one of the words, or all. The folder of a run that passes is deleted.
"""

import argparse
import shutil
import subprocess
import sys
from collections.abc import Callable, Sequence
from pathlib import Path

HERE = Path(__file__).resolve().parent
WORKLOADS = HERE.parent.parent / "lab" / "workloads"
SITES = ["boston", "miami", "seattle", "hamburg", "bergen", "lisbon", "tokyo", "singapore"]
OUTAGES = ["kill", "pause", "cut_off"]
DISK_FAULTS = ["wipe_disk", "old_disk", "corrupt_disk"]
ATTACKS = ["silent", "lie", "equivocate", "replay_old", "slow_leader", "censor"]

Words = Sequence[object]
Run = Callable[[Path], list[Words]]  # The commands, given the folder for the history.


def fault(kind: str, at_s: int, until_s: int | None = None, **target: object) -> list[str]:
    where = ", ".join(f"{key} = {value!r}" for key, value in target.items())
    until = f"until_s = {until_s}, " if until_s else ""
    return ["--set", f"fault = [{{ at_s = {at_s}, {until}do = {kind!r}, target = {{ {where} }} }}]"]


def primary(kind: str, site: str, at_s: int, until_s: int | None = None) -> list[str]:
    return fault(kind, at_s, until_s, role="primary", site=site)


def shape(f: int, seconds: int) -> list[str]:
    return ["--set", f"faults_tolerated = {f}", "--set", f"duration_s = {seconds}"]


def lab(*groups: Words, excused: Sequence[str] = ()) -> Run:
    """Under the lab's load. Updates are owed an answer, but for those of the excused sites."""
    words = [WORKLOADS / "quiet.toml", HERE / "more-kinds.toml", *(word for group in groups for word in group)]
    return lambda out: [
        ["keel-lab", "run", *words, "--out", out, "--remove-data"],
        [sys.executable, HERE / "lab.py", out, "--answers", *excused],
    ]


def commands(seconds: int, *faults: Words) -> Run:
    """Under the users of load.py, at five sites."""
    users = ["--seconds", seconds, "--sites", "boston,miami,hamburg,lisbon,tokyo"]
    cluster = ["keel-lab", "up", "--site", "boston", *(word for group in faults for word in group)]
    return lambda out: [
        [*cluster, "--", sys.executable, HERE / "visit.py", out, *users],
        [sys.executable, HERE / "check.py", out],
    ]


LYING_CACHES = fault("lie", 1, role="secondary", count=4) + fault("replay_old", 1, role="secondary", count=4)

RUNS = {
    "quick-f1": lab(
        shape(1, 30),
        LYING_CACHES,
        primary("equivocate", "boston", 1, 6),
        primary("lie", "boston", 6, 10),
        primary("old_disk", "boston", 11),
        primary("pause", "hamburg", 20, 24),
        primary("wipe_disk", "hamburg", 25),
    ),
    "quick-f2": lab(
        shape(2, 30),
        LYING_CACHES,
        primary("equivocate", "miami", 1),
        primary("censor", "boston", 1, 6),
        primary("wipe_disk", "boston", 7),
        primary("cut_off", "hamburg", 17, 22),
        primary("corrupt_disk", "hamburg", 23),
    ),
    # The users take about 20 s to enrol and to make their projects.
    "quick-commands": commands(
        45,
        LYING_CACHES,
        primary("lie", "tokyo", 0),
        primary("equivocate", "boston", 34, 40),
        primary("kill", "boston", 41, 45),
        primary("wipe_disk", "boston", 46),
        primary("kill", "miami", 56, 60),
    ),
    "flood": lab([WORKLOADS / "flood.toml"], excused=["hamburg"]),
    # As root. The kernel's TCP crosses links that lose packets.
    "lossy": lab(
        [WORKLOADS / "lossy.toml", "--wan", "packets"],
        shape(2, 30),
        LYING_CACHES,
        primary("equivocate", "miami", 1),
        primary("kill", "boston", 4, 9),
        primary("cut_off", "hamburg", 12, 17),
        primary("wipe_disk", "boston", 20),
    ),
    "bad-disks": lab([WORKLOADS / "bad-disks.toml"]),
    "bad-caches": lab([WORKLOADS / "bad-caches.toml"]),
    # Only a quorum can seat a new key. So if the wiped primary is not back in 20 s, these rings stop for good.
    "return-f1": lab(shape(1, 30), primary("wipe_disk", "boston", 3), primary("kill", "miami", 23)),
    "return-f2": lab(
        shape(2, 30), primary("wipe_disk", "boston", 3), primary("kill", "miami", 23), primary("kill", "lisbon", 23)
    ),
    # f members and a site are lost, so nobody is owed an answer. The lab recovers the rings before its audit.
    "recovery": lab(shape(1, 12), primary("kill", "miami", 6), fault("kill", 6, site="boston"), excused=SITES),
    **{
        f"{kind}-f{f}": lab(shape(f, 14), fault(kind, 2, None if kind in DISK_FAULTS else 11, role="leader", count=f))
        for kind in OUTAGES + DISK_FAULTS + ATTACKS
        for f in (1, 2)
    },
}


def passes(name: str, folder: Path) -> bool:
    """Shows the verdict of the last step, which is the checker, and the end of any step that failed."""
    out, passed = folder / name, True
    for step in RUNS[name](out):
        done = subprocess.run(list(map(str, step)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        with open(folder / f"{name}.log", "a") as log:
            log.write(done.stdout)
        if done.returncode:
            passed = False
            print(done.stdout[-2000:], end="")
    print(f"{name}: {done.stdout.splitlines()[-1] if passed else 'FAILED'}", flush=True)
    if passed:
        shutil.rmtree(out)
    return passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="for the logs, and the histories that fail")
    parser.add_argument("words", nargs="*", default=[""])
    args = parser.parse_args()
    names = [name for name in RUNS if any(word in name for word in args.words)]
    if not names:
        sys.exit(f"the runs are {', '.join(RUNS)}")
    args.out.mkdir(parents=True, exist_ok=True)
    failed = [name for name in names if not passes(name, args.out)]
    print(f"{len(names) - len(failed)} of {len(names)} passed")
    sys.exit(bool(failed))


if __name__ == "__main__":
    main()
