"""One run of the lab, and the figures that its history gives."""

import contextlib
import json
import math
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from beside import Spec

LAB = Path(__file__).resolve().parent.parent
sys.path.append(str(LAB))

import floor  # noqa: E402

Op = dict[str, Any]


@dataclass
class Figure:
    value: float
    unit: str
    most: float | None
    least: float | None


@dataclass
class Trial:
    """One row with one seed."""

    name: str
    seed: int
    keep: Path | None
    """Where each run's history and logs are left."""
    again: bool
    """Whether to run nothing, and judge the runs that were kept."""
    carried: int | None
    figures: dict[str, Figure] = field(default_factory=dict)
    is_void: bool = False

    def show(
        self, label: str, value: float, most: float | None = None, least: float | None = None, unit: str = "ms"
    ) -> None:
        self.figures[label] = Figure(value, unit, most, least)


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[int(share * (len(ordered) - 1))] if ordered else math.nan


def between(ops: Iterable[Op], start: float, end: float) -> list[Op]:
    return [it for it in ops if start <= it["due"] < end]


def run_lab(folder: Path, flags: Sequence[str], agent: Spec | None, cores: Sequence[int]) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as data:
        command = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
        command += ["keel-lab", "run", "load.toml", *flags, "--data", data, "--remove-data"]
        command += [] if "--server-cores" in flags else ["--any-core"]
        command += ["--", sys.executable, str(LAB / "stress/beside.py"), json.dumps(agent)] if agent else []
        lab = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=400)
    (folder / "lab.txt").write_text(lab.stdout + lab.stderr)


class Run:
    def __init__(
        self,
        trial: Trial,
        workload: str,
        sites: str = "tidewater",
        agent: Spec | None = None,
        flags: Sequence[str] = (),
        cores: Sequence[int] = (),
        part: str = "",
    ) -> None:
        topology = LAB / f"{sites}.toml"
        self.trial, self.net = trial, floor.Network(topology)
        with contextlib.ExitStack() as cleanup:
            parent = trial.keep or Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
            folder = parent / f"{trial.name}{part}-{trial.seed}"
            if not trial.again:
                shutil.rmtree(folder, ignore_errors=True)
                folder.mkdir(parents=True)
                warmup = "" if "warmup_s" in workload else "warmup_s = 3\n"
                (folder / "load.toml").write_text(f"seed = {trial.seed}\n{warmup}{workload}")
                run_lab(folder, ["--topology", str(topology), *flags], agent and {**agent, "seed": trial.seed}, cores)
            if not (folder / "run/report.json").exists():
                raise RuntimeError((folder / "lab.txt").read_text()[-2000:])
            self.report = json.loads((folder / "run/report.json").read_text())
            histories = folder.glob("run/history-run*.jsonl")
            self.lines: list[Op] = [json.loads(line) for it in histories for line in it.read_text().splitlines()]
        self.ops = [it for it in self.lines if it["phase"] == "run" and it.get("stream") is not None]
        for it in self.ops:
            it["due"], it["end"] = it["due_us"] / 1e6, it["end_us"] / 1e6
            it["ok"] = it["outcome"] in ("ok", "absent", "conflict")
            it["ms"] = (it["end"] - it["due"]) * 1e3 if it["ok"] else math.inf
        self.saves = [it for it in self.ops if it["op"] in ("save", "create")]
        self.floors: dict[tuple[str, str, tuple[str, ...], str], float] = {}

    def floor(self, op: Op, without: Sequence[str], kind: str) -> float:
        """The network's cost. Without some servers, the nearest member that is left leads."""
        key = (op["site"], op["home"], tuple(without), kind)
        if key not in self.floors:
            ring = self.net.ring(op["home"], op["f"])
            left = [it for it in ring if it not in without]
            self.floors[key] = max(self.net.waits(op["site"], it[0], it, op["f"])[kind] for it in (ring, left))
        return self.floors[key]

    def needless(self, ops: Iterable[Op], without: Sequence[str] = (), kind: str = "path") -> list[float]:
        return [it["ms"] - self.floor(it, without, kind) for it in ops]

    def worst_p99(self, ops: list[Op], without: Sequence[str] = ()) -> float:
        """Of the home or the site with the highest p99, among those with 200 saves or more."""
        groups = [[it for it in ops if it[key] == site] for key in ("home", "site") for site in self.net.sites]
        return max(quantile(self.needless(it, without), 0.99) for it in groups if len(it) >= 200)

    def answered(self, start: float, end: float, ops: list[Op] | None = None) -> float:
        counted = self.saves if ops is None else ops
        return sum(1 for it in counted if it["ok"] and start <= it["end"] < end) / (end - start)

    def close(self, most_replaced: int | None = None) -> None:
        self.trial.show("leaders replaced", len(self.report["leader_changes"]), most_replaced, unit="")
        self.trial.show("the load ran late: p99", self.report["load_lateness"]["p99"])
        if not self.report["promises_kept"] or self.report["void"]:
            print("    void:" if self.report["promises_kept"] else "    a promise is BROKEN", *self.report["void"])
            self.trial.is_void = True
