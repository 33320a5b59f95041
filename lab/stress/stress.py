#!/usr/bin/env python3
"""Runs failures, new clients and overloads, and prints each figure beside its target.

    stress.py                 # everything, about 35 minutes
    stress.py grey            # one group: grey, clean, first or overload
    stress.py pause-300 lost-site --seeds 3
    stress.py --list

It needs `keel-lab` on the path, Linux and seven cores. The slow disks need `strace`, and the rows with real packets
need root. With several seeds, the median counts. The lab checks every promise in every run.
It exits with 1 if a target is missed, and with 2 if a promise broke or a run was void.

"Needless" is a wait less what the network would cost if the sick server did not exist.
"""

import argparse
import resource
import statistics
import subprocess
import sys
from pathlib import Path

from failures import CLEAN, FIRST, GREY
from overloads import OVERLOAD
from runs import Figure, Trial

GROUPS = {"grey": GREY, "clean": CLEAN, "first": FIRST, "overload": OVERLOAD}
ROWS = {name: row for group in GROUPS.values() for name, row in group.items()}


def judge(label: str, figures: list[Figure]) -> bool:
    """Prints the seeds' figures, and returns whether their median meets the target."""
    first, value = figures[0], statistics.median(it.value for it in figures)
    digits = 1 if first.unit == "s" else 0
    target, is_met = "", True
    if first.most is not None:
        target, is_met = f"at most {first.most:g}", value <= first.most
    elif first.least is not None:
        target, is_met = f"at least {first.least:g}", value >= first.least
    verdict = ("met" if is_met else "MISSED") if target else ""
    each = " ".join(f"{it.value:,.{digits}f}" for it in figures) if len(figures) > 1 else ""
    print(f"    {label:62}{value:9,.{digits}f} {first.unit:4}{target:14}{verdict:8}{each}".rstrip(), flush=True)
    return is_met


def run_row(name: str, args: argparse.Namespace) -> int:
    print(name, flush=True)
    trials = [Trial(name, args.seed + nth, args.keep, args.again, args.carried) for nth in range(args.seeds)]
    try:
        for trial in trials:
            ROWS[name](trial)
    except (RuntimeError, subprocess.TimeoutExpired) as error:
        print(f"    no result: {error}")
        return 2
    verdicts = [judge(label, [it.figures[label] for it in trials]) for label in trials[0].figures]
    return 2 if any(it.is_void for it in trials) else int(not all(verdicts))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", default=list(GROUPS))
    parser.add_argument("--list", action="store_true")
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--seeds", type=int, default=1, help="how many seeds to run")
    parser.add_argument("--carried", type=int, help="saves a second, if known")
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="leave each run's history and logs here")
    parser.add_argument("--again", action="store_true", help="run nothing, and judge the runs that were kept")
    args = parser.parse_args()
    if args.list:
        print("\n".join(f"{group}: {' '.join(rows)}" for group, rows in GROUPS.items()))
        return 0
    names = [name for asked in args.names for name in GROUPS.get(asked, [asked])]
    if unknown := [name for name in names if name not in ROWS]:
        parser.error(f"there is no row {unknown[0]}; see --list")
    if args.seeds < 1 or args.again and not args.keep:
        parser.error("--seeds must be at least 1, and --again needs --keep")
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    return max(run_row(name, args) for name in names)


if __name__ == "__main__":
    sys.exit(main())
