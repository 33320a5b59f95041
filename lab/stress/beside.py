"""What runs beside the lab's load: freezes, slow disks and short cores. The lab starts it with a JSON object."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

ONSET = 5
"""Faults and overloads begin at this second."""

Spec = dict[str, Any]
BEGAN = time.monotonic()


def reach(second: float) -> None:
    time.sleep(max(0, BEGAN + second - time.monotonic()))


def servers(suffix: str) -> list[int]:
    """The lab's own children whose name ends like this."""
    children = " ".join(it.read_text() for it in Path(f"/proc/{os.getppid()}/task").glob("*/children")).split()
    return [int(it) for it in children if Path(f"/proc/{it}/cmdline").read_text().endswith(suffix + "\0")]


def threads(pid: int) -> dict[int, str]:
    return {int(it.name): (it / "comm").read_text().strip() for it in Path(f"/proc/{pid}/task").iterdir()}


def take_cores_away(spec: Spec, pid: int, rng: random.Random) -> None:
    at = ONSET + (rng.random() if spec["server"] == "-p0" else 0)
    while at < spec["until"]:
        length = spec["ms"] / 1e3 * rng.uniform(0.5, 1.5)
        reach(at)
        os.kill(pid, signal.SIGSTOP)
        try:
            reach(at + length)
        finally:
            os.kill(pid, signal.SIGCONT)
        at += length + spec["ms"] / 1e3 * (1 / spec["share"] - 1) * rng.uniform(0.5, 1.5)


def pause(spec: Spec) -> None:
    """A host that takes the cores away in bursts."""
    for seed, pid in enumerate(servers(spec["server"]), spec["seed"]):
        threading.Thread(target=take_cores_away, args=(spec, pid, random.Random(seed))).start()


def disk(spec: Spec) -> None:
    """Each sync of the log, or every n-th, ends late."""
    (pid,) = servers(spec["server"])
    (log,) = [tid for tid, name in threads(pid).items() if name == "store-log"]
    inject = f"inject=fdatasync:delay_exit={spec['ms'] * 1000}:when=1+{spec['every']}"
    reach(ONSET)
    tracer = subprocess.Popen(["strace", "-q", "-p", str(log), "-etrace=fdatasync", "-e", inject, "-o/dev/null"])
    reach(spec["until"])
    tracer.terminate()
    tracer.wait()


def hold(spec: Spec) -> None:
    """The primaries share these cores. The audit then has the others too."""
    cores = set(spec["cores"])
    for allowed, until in ((cores, spec["until"]), (cores | os.sched_getaffinity(0), 0)):
        for tid in [tid for pid in servers("-p0") for tid in threads(pid)]:
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(tid, allowed)
        reach(until)


if __name__ == "__main__":
    asked = json.loads(sys.argv[1])
    {"pause": pause, "disk": disk, "hold": hold}[asked["do"]](asked)
