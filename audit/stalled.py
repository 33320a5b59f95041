#!/usr/bin/env python3
"""Orders a recovery while some ring is stalled, though a quorum of its members answer, and records the plan.

$KEEL_HOME must be a profile of the lab, which has the administrator's key. It fails if no such ring was in the plan.
"""

import argparse
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from history import load, quorum_answered
from orders import Operator
from record import History


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="the folder for the history")
    parser.add_argument("--lost", required=True, help="as for `keel admin recover`")
    parser.add_argument("--unheard", required=True, help="the site whose servers cannot reach the others")
    parser.add_argument("--since-us", type=int, required=True, help="when these faults began, on the Unix clock")
    args = parser.parse_args()
    args.out.mkdir()
    operator = Operator(Path(os.environ["KEEL_HOME"]), args.out, History(args.out, "run"))
    with ThreadPoolExecutor() as pool:
        status = pool.submit(operator.status)  # Beside the order, which must not wait until the faults have ended.
        operator.order("admin", "recover", "--lost", args.lost)
        operator.note_outage(status.result()[1], [*args.lost.split(","), args.unheard], args.since_us)
    operator.inspect(liars=[])
    if not any(quorum_answered(plan) for line in load([args.out]) for plan in line.get("plans", [])):
        sys.exit("no ring was recovered while a quorum answered, so the run shows nothing")


if __name__ == "__main__":
    main()
