#!/usr/bin/env python3
# marks: timing
"""Runs the S3 test `test_a_counter_is_exact_while_leaders_die` on one core, which it shares with busy loops once its cluster is up.
Exits 1 if boto3 gives up on the gateway. Needs the tools that `cargo xtask s3` installs beside the programs' folder."""
import os, shutil, subprocess, sys, time
from pathlib import Path

BUSY_LOOPS, LONGEST_BACKOFF_S = 20, 2
TOOLS = Path(shutil.which("keel-lab")).parents[1] / "s3-tools"
if sys.argv[1:] != ["--inside"]:
    if not (TOOLS / "installed.txt").exists():
        print(f"{TOOLS} is missing: run `cargo xtask s3` first")
        sys.exit(2)
    os.execv(TOOLS / "bin/python", [TOOLS / "bin/python", __file__, "--inside"])

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "crates/s3/tests"))
import harness, test_faults
from botocore.exceptions import ReadTimeoutError

def starved_count(*arguments, **named):
    loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(BUSY_LOOPS)]
    try:
        return harness.count(*arguments, **named)
    finally:
        for loop in loops: loop.kill()

os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
test_faults.count = starved_count
# boto3 makes as many attempts as in the test, but sleeps less between them, which would double this script's time.
time.sleep = lambda seconds, sleep=time.sleep: sleep(min(seconds, LONGEST_BACKOFF_S))
try:
    test_faults.test_a_counter_is_exact_while_leaders_die()
except ReadTimeoutError as error:
    print(f"boto3 gave up: {error}")
    sys.exit(1)
