"""A user's Python program, which scripts.py starts. It prints a line of the record for each call.

`script.py analyse SEED` uses the files that all users share. `script.py crowd SEED` offers more saves at once than a
ring may take. Under `keel run`, each makes half of its calls through S3.
"""

import json
import os
import pickle
import random
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import boto3
import keel
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from eras import Line
from keel.filesystem import KeelFileSystem
from load import REGISTERS, SIZES, about, make
from world import each, now

SECONDS, CROWD = 8, 80

TOLD = {keel.Conflict: "conflict", InterruptedError: "denied"}
PRINTING = threading.Lock()


@contextmanager
def call(op: str, project: str, path: str, **more: Any) -> Iterator[Line]:
    is_read = op in ("get", "ls")
    line = {"op": op, "via": "python", "project": project, "path": path, "outcome": "ok", **more, "t0": now()}
    try:
        yield line
    except (keel.Error, InterruptedError, ClientError, BotoCoreError) as error:
        line.update(err=repr(error)[:400], outcome="failed" if is_read else "unknown")
        if is_read and (isinstance(error, keel.NotFound) or "NoSuchKey" in str(error)):
            line.update(outcome="absent", version=0)
        elif isinstance(error, keel.Unavailable):
            line["changed_nothing"] = True
        elif type(error) in TOLD:
            line["outcome"] = TOLD[type(error)]
        elif isinstance(error, keel.Error) and not isinstance(error, keel.OutcomeUnknown):
            line["wrong"] = "an error that no fault explains"
    line["t1"] = now()
    with PRINTING:
        print(json.dumps(line), flush=True)


def gateway() -> Any:
    config = Config(retries={"total_max_attempts": 1}, max_pool_connections=CROWD, read_timeout=100, proxies={})
    address = "KEEL_JOB" in os.environ and os.environ["AWS_ENDPOINT_URL"]
    return address and boto3.client("s3", endpoint_url=address, config=config)


def crowd(rng: random.Random) -> None:
    files, s3, until = KeelFileSystem(timeout=rng.choice([2, 5])), gateway(), now() + SECONDS

    def offer(n: int) -> None:
        while now() < until:
            path = os.urandom(6).hex()
            data = os.urandom(rng.choice([900, 20_000, 60_000, 70_000]))
            with call("offer", "crowd", path, via="s3" if s3 and n % 2 else "python") as line:
                if line["via"] == "s3":
                    s3.put_object(Bucket="crowd", Key=path, Body=data)
                else:
                    files.pipe_file(f"crowd/{path}", data)
            time.sleep(rng.uniform(0, 2))

    each(offer, range(CROWD), CROWD)


def read_slowly(reader: Any) -> bytes:
    """Others save meanwhile, and a pickled copy reads the rest."""
    start: bytes = reader.read(reader.size // 2)
    time.sleep(0.3)
    rest: bytes = pickle.loads(pickle.dumps(reader)).read_at(len(start), reader.size - len(start))
    return start + rest


def analyse(rng: random.Random) -> None:
    files, s3, until = KeelFileSystem(cache_bytes=rng.choice([0, 1 << 24])), gateway(), now() + SECONDS
    while now() < until:
        name, path = rng.choice(["alpha", "secret"]), rng.choice(REGISTERS)
        with call("get", name, path, via="job's s3" if s3 and rng.random() < 0.5 else "python") as seen:
            if seen["via"] == "python":
                with files.keel.project(name).open(path) as reader:
                    seen.update(about(read_slowly(reader)), version=reader.version)
            else:
                got = s3.get_object(Bucket=name, Key=path)
                seen.update(about(got["Body"].read()), version=int(got["VersionId"]))
        act, data = rng.choice(["list", "save", "race", "fail", "rest"]), make(name, rng.choice(SIZES))
        if act == "list":
            with call("ls", name, "", listed=[]) as line:
                found = files.find(name, detail=True)
                line["listed"] = [[key.partition("/")[2], it["version"]] for key, it in found.items()]
        elif act != "rest":
            guard = seen.get("version") or None if act == "race" else None
            with call("put", name, path, if_version=guard, **about(data)) as line:
                with files.keel.project(name).create(path, if_version=guard) as writer:
                    writer.write(data)
                    if act == "fail":
                        raise InterruptedError("the program fails with the file open")
                line["version"] = writer.saved.version
        time.sleep(0.1)


if __name__ == "__main__":
    {"crowd": crowd, "analyse": analyse}[sys.argv[1]](random.Random(sys.argv[2]))
