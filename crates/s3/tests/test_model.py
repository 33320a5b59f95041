"""Every operation, from several clients at once and under faults, gets answers that S3 could have given.

`S3_MODEL_SEEDS=20` makes twenty runs, each on a new cluster, and `S3_MODEL_SECONDS=60` makes each longer.
A seed fixes the clients' rng, but not their timing. A run that fails leaves its record in a file.
"""

import json
import os
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Bucket, Cluster, User
from model import faults
from model.clients import BUCKETS, Client, RecentAnswers
from model.sdk import Sdk
from model.steps import violations

SEEDS, SECONDS = int(os.environ.get("S3_MODEL_SEEDS", 1)), float(os.environ.get("S3_MODEL_SECONDS", 25))
OPERATIONS = set(re.findall(r"::(\w+)\(\w+Input\)", (Path(__file__).parent.parent / "src/api/mod.rs").read_text()))
CLIENTS, BRIEF_CLIENTS = 6, 2
PATIENCE_SECONDS = 120


def untried(calls):
    return OPERATIONS - {call["op"] for call in calls if "reply" in call}


def run(user, gateways, seed):
    """Goes on until the time is up, the rings have been split and moved, and every operation has succeeded."""
    sdk, recent_answers, stop = Sdk(user, gateways), RecentAnswers(), threading.Event()
    clients = [
        Client(f"c{at}", random.Random(f"{seed}/{at}"), sdk, recent_answers) for at in range(CLIENTS + BRIEF_CLIENTS)
    ]
    for name in BUCKETS:
        Bucket(user.boto(), name).create_bucket()
    enable = dict(Bucket="versioned", VersioningConfiguration={"Status": "Enabled"})
    assert sdk.call(clients[0].rng, "put_bucket_versioning", enable) is not None, sdk.calls

    def repeat(work, *arguments):
        while not stop.is_set():
            work(*arguments)

    with ThreadPoolExecutor(len(clients) + 1) as pool:
        jobs = [pool.submit(repeat, it.work if at < CLIENTS else it.work_briefly) for at, it in enumerate(clients)]
        jobs.append(pool.submit(repeat, faults.harass, gateways, random.Random(seed)))
        try:
            until = time.monotonic() + SECONDS
            faults.reshape(user, random.Random(seed))
            until = max(until, time.monotonic() + 2)
            while time.monotonic() < until + PATIENCE_SECONDS * bool(untried(sdk.calls)) and not any(job.done() for job in jobs):
                time.sleep(0.2)
        finally:
            stop.set()
    for job in jobs:
        job.result()
    sdk.stragglers.shutdown()
    clients[0].look_at_everything()
    return {"keys": recent_answers.keys, "existing": BUCKETS, "calls": sdk.calls}


@pytest.mark.parametrize("seed", range(SEEDS))
def test_every_operation_is_linearizable_under_retries_kills_splits_and_moves(seed, tmp_path):
    demo, gateways = Cluster("keel", "demo"), []
    try:
        user = User(demo.environment)
        for site in ["hamburg", "boston", "tokyo"]:
            gateways.append(faults.Gateway(user, tmp_path / site, site))
        record = run(user, gateways, seed)
    finally:
        for gateway in gateways:
            gateway.kill()
        demo.stop()
    (tmp_path / "record.json").write_text(json.dumps(record))
    wrong = violations(record)
    assert not wrong, "\n\n".join([f"the record is in {tmp_path}", *wrong[:5]])
    assert OPERATIONS and not untried(record["calls"])
