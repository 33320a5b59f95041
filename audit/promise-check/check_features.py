#!/usr/bin/env python3
"""Judges a run of features.py by the rules of check.py, and by the promises of mounts, snapshots, publishing and
watching. `check_features.py RUN_FOLDER...` exits with 1 on any breach."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

import check
from eras import Line

Test = tuple[str, bool, str, list[Line]]  # The promise, whether it held, what it means if not, and the evidence.

LAG_S = 1  # Of a mount without --fresh.
UNSURE = (None, 5)  # The exit codes of a command that was killed, or got no answer.
OUTAGES = ("EIO", "ENOTCONN", "ECONNABORTED")
OWN_ERRORS = {"read": [], "append": ["ESTALE"], "claim": ["EEXIST", "ENOENT"]}


def begins(whole: list[str], start: list[str]) -> bool:
    return whole[: len(start)] == start


def stem(path: str) -> str:
    """What a log shares with its conflicts' copies, and a work item with the name that its taker gave it."""
    return path.split(".")[0]


class Features:
    def __init__(self, lines: list[Line]) -> None:
        """The lines of features.jsonl, and the logs that the audit read."""
        self.by: dict[str, list[Line]] = defaultdict(list)
        for line in lines:
            self.by[line["op"]].append(line)
        self.versions = sorted(self.by["kept"], key=lambda it: (it["path"], it["version"]))
        self.final = {it["path"]: it["entries"] for it in self.versions}
        self.appends = {it["entry"]: it for it in self.by["append"]}
        self.lost_journals = {(it["user"], it["journal"]) for it in self.by["kill"] if it["loses_journal"]}

    def tests(self) -> Iterator[Test]:
        for rule in (self.writes, self.states, self.reads, self.claims, self.snapshots, self.trees, self.feeds):
            yield from rule()

    def is_owed(self, append: Line) -> bool:
        has_journal = (append["user"], append["journal"]) not in self.lost_journals
        return bool(append.get("synced") or append.get("written") and has_journal)

    def writes(self) -> Iterator[Test]:
        for entry, it in self.appends.items():
            if it.get("synced"):
                yield "P100", entry in self.final[it["path"]], "what fsync confirmed is not under its name", [it]
            elif self.is_owed(it):
                is_kept = any(
                    entry in entries for path, entries in self.final.items() if stem(path) == stem(it["path"])
                )
                promise = "P103" if it.get("error") == "ESTALE" else "P101"
                yield promise, is_kept, "a write is neither in its file nor in a conflict's copy", [it]
        for it in self.by["unmount"]:
            yield "P101", it["exit"] in (0, 4), "unmounting failed in the calm", [it]
        for op, errors in OWN_ERRORS.items():
            for it in self.by[op]:
                yield "P105", it.get("error") in (None, *OUTAGES, *errors), "an error that no fault explains", [it]

    def states(self) -> Iterator[Test]:
        for it in self.by["read"] + self.versions:
            entries = it.get("entries", [])
            sent = [self.appends.get(entry) for entry in entries]
            is_true = all(one and stem(one["path"]) == stem(it["path"]) and one["t0"] < it["t1"] for one in sent)
            yield "P102", is_true and len(set(entries)) == len(entries), "a state that the file never had", [it]
        for it in self.versions:
            yield "P100", it["exit"] == 0, "the audit cannot read a version", [it]
        for old, new in pairwise(self.versions):
            if old["path"] == new["path"]:
                yield "P103", begins(new["entries"], old["entries"]), "saved over a version it had not shown", [new]

    def reads(self) -> Iterator[Test]:
        """One program at each site reads and appends to a log, so its lines are in the order of time."""
        seen: dict[tuple[str, str], set[str]] = defaultdict(set)
        for it in (it for it in self.by["read"] if "entries" in it):
            shown, before = set(it["entries"]), seen[it["user"], it["path"]]
            yield "P105", before <= shown, f"a read went back from {before - shown}", [it]
            for entry in shown.intersection(self.final[it["path"]], self.appends):
                if self.appends[entry]["user"] != it["user"] or self.is_owed(self.appends[entry]):
                    before.add(entry)
            last = self.appends.get(it["entries"][-1]) if shown else None
            if last and last["user"] == it["user"] and not last.get("synced"):
                continue  # The name may be showing a pending change.
            yield "P102", begins(self.final[it["path"]], it["entries"]), "a read of what was never saved", [it]
            for append in self.appends.values():
                if append.get("synced") and append["path"] == it["path"]:
                    lag = 0 if it["fresh"] or append["user"] == it["user"] else LAG_S
                    if append["t1"] < max(it["t0"] - lag, it["mounted"]):
                        yield "P105", append["entry"] in shown, "a read lacks an earlier save", [append, it]

    def claims(self) -> Iterator[Test]:
        names, winners = self.by["names"][0]["names"], dict[str, Line]()
        for it in (it for it in self.by["claim"] if not it.get("error")):
            first = winners.setdefault(it["path"], it)
            yield "P104", first is it, "two won one race", [first, it]
            yield "P104", it["to"] in names, "the winner's name is not in Keel", [it]
        items = Counter(map(stem, names))
        for n in range(self.by["desk"][0]["items"]):
            yield "P104", items[f"work/{n}"] == 1, f"work item {n} has no name, or several", []

    def snapshots(self) -> Iterator[Test]:
        for taken in self.by["snapshot"]:
            yield "P69", taken["exit"] in (0, *UNSURE), "a snapshot was refused", [taken]
            reads = [it for it in self.by["fetch"] if it["snapshot"] == taken["snapshot"]]
            for one, other in pairwise(it for it in reads if it["exit"] == 0):
                yield "P122", one["tree"] == other["tree"], "a snapshot changed", [one, other]
            for it in reads * (taken["exit"] == 0):
                is_excused = it["exit"] == 5 and it["phase"] != "audit"
                yield "P122", it["exit"] == 0 or is_excused, "a snapshot cannot be read", [taken, it]

    def trees(self) -> Iterator[Test]:
        """Each saved file, and the published folder as a whole, shows one update that could be the latest."""
        updates = self.by["save"] + self.by["publish"]
        taken = {it["snapshot"]: it for it in self.by["snapshot"]}
        for it in self.by["publish"]:
            yield "P69", it["exit"] in (0, 4, *UNSURE), "a publication was refused", [it]
        for it in self.by["fetch"]:
            if it["exit"] != 0:
                yield "P128", it["phase"] != "audit" or bool(it["snapshot"]), "the audit cannot read the project", [it]
                continue
            moment = taken.get(it["snapshot"], it)
            since, until = moment["t0"], moment["t1"] if moment["exit"] == 0 else it["t1"]
            shown = [update for update in updates if update["tree"].items() & it["tree"].items()]
            parts = {update["path"]: update for update in shown}
            whole = {path: label for update in parts.values() for path, label in update["tree"].items()}
            yield "P128", whole == it["tree"], "part of a publication, or bytes that nobody sent", [it]
            for update in shown:
                is_refused = update["exit"] not in (0, *UNSURE) or "nothing was published" in update.get("err", "")
                yield "P128", not is_refused, "an update that failed is shown", [update, it]
                yield "P121", update["t0"] < until, "it has an update that began later", [update, moment, it]
            if moment.get("one_instant"):
                since = max([since, *(update["t0"] for update in shown)])
            for update in (update for update in updates if update["exit"] == 0 and update["t1"] < since):
                has = parts.get(update["path"])
                is_recent = has is not None and (has["exit"] != 0 or has["t1"] >= update["t0"])
                yield "P121" if it["snapshot"] else "P19", is_recent, "it lacks an earlier update", [update, moment, it]

    def feeds(self) -> Iterator[Test]:
        for project in {it["project"] for it in self.by["watch"]}:
            logs = (it for it in self.by["log"] if it["project"] == project)
            saved = {(it["path"], *entry[:3]) for it in logs for entry in it["logged"]}
            missed = set(saved)
            for it in (it for it in self.by["watch"] if it["project"] == project):
                changes, latest = [tuple(change) for change in it["changes"]], dict[str, int]()
                missed -= set(changes[: it["complete"]])
                yield "P140", it["exit"] in (0, *UNSURE), "the watcher failed", [it]
                yield "P140", saved >= set(changes), f"never saved: {set(changes) - saved}", [it]
                for path, number, *_ in changes * (not it["resets"]):
                    yield "P140", number > latest.get(path, 0), f"version {number} of {path} is out of order", [it]
                    latest[path] = number
            yield "P140", not missed, f"the watcher of {project} missed {sorted(missed)}", []


class History(check.History):
    def __init__(self, folder: Path) -> None:
        super().__init__(*check.read(folder))
        self.folder = folder

    def read(self, name: str) -> list[Line]:
        return [json.loads(line) for line in (self.folder / name).read_text().splitlines()]

    def judge(self) -> Any:
        super().judge()
        self.audited = bool(self.by["features_audited"])
        if self.audited:
            logs = [it for it in self.read("record.jsonl") if it["op"] == "log" and it["phase"] == "audit"]
            for promise, has_held, text, lines in Features(self.read("features.jsonl") + logs).tests():
                self.counts[promise] += 1
                if not has_held:
                    self.breach(promise, text, *lines)
        return self.breaches


if __name__ == "__main__":
    check.main(History)
