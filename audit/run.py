#!/usr/bin/env python3
"""Runs Keel through faults on this machine, and has both checkers judge each run.

With no names it runs the three `quick-` runs. Otherwise, those whose names contain one of the words; `all` is all.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
WORKLOADS = HERE.parent / "lab" / "workloads"
SITES = ["boston", "miami", "seattle", "hamburg", "bergen", "lisbon", "tokyo", "singapore"]
OUTAGES = ["kill", "pause", "cut_off"]
DISK_FAULTS = ["wipe_disk", "old_disk", "corrupt_disk"]
ATTACKS = ["silent", "lie", "equivocate", "replay_old", "slow_leader", "censor"]


def fault(kind, at_s, until_s=None, **target):
    where = ", ".join(f"{key} = {value!r}" for key, value in target.items())
    until = f"until_s = {until_s}, " if until_s else ""
    return ["--set", f"fault = [{{ at_s = {at_s}, {until}do = {kind!r}, target = {{ {where} }} }}]"]


def primary(kind, site, at_s, until_s=None):
    return fault(kind, at_s, until_s, role="primary", site=site)


def lab(*words, excused=()):
    """Under the lab's load. Updates are owed an answer, but for those of the excused sites."""

    def run(out):
        arguments = [word for group in words for word in group]
        yield ["keel-lab", "run", WORKLOADS / "quiet.toml", HERE / "more-kinds.toml", *arguments, "--out", out, "--remove-data"]
        yield [HERE / "check.py", out, "--answers", *excused]

    return run


def commands(seconds, *faults):
    """Under the `keel` command, whose users are at five sites."""

    def run(out):
        recorder = [HERE / "record.py", out, "--seconds", seconds, "--sites", "boston,miami,hamburg,lisbon,tokyo"]
        yield ["keel-lab", "up", "--site", "boston", *(word for group in faults for word in group), "--", *recorder]
        yield [HERE / "check.py", out, "--answers"]

    return run


def shape(f, seconds):
    return ["--set", f"faults_tolerated = {f}", "--set", f"duration_s = {seconds}"]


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
    "quick-commands": commands(
        30,
        LYING_CACHES,
        primary("lie", "tokyo", 0),
        primary("equivocate", "boston", 4, 10),
        primary("kill", "boston", 11, 15),
        primary("wipe_disk", "boston", 16),
        primary("kill", "miami", 26, 30),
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


def passes(name, folder):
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


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*", default=["quick-"])
    parser.add_argument("--bin", type=Path, default=HERE.parent / "target" / "release", help="has keel and keel-lab")
    args = parser.parse_args()
    os.environ["PATH"] = f"{args.bin.resolve()}{os.pathsep}{os.environ['PATH']}"
    names = [name for name in RUNS if any(word == "all" or word in name for word in args.words)]
    if not names:
        sys.exit(f"the runs are {', '.join(RUNS)}")
    folder = Path(tempfile.mkdtemp(prefix="keel-audit-"))
    failed = [name for name in names if not passes(name, folder)]
    print(f"{len(names) - len(failed)} of {len(names)} passed; the logs, and the histories that failed, are in {folder}")
    sys.exit(bool(failed))


if __name__ == "__main__":
    main()
