#!/usr/bin/env python3
"""Judges the history of a run of `keel-lab` by the rules of check.py. It exits with 1 on any breach.

lab/README.md has the history's format. A hash in it is the lab's word, and so are the bytes of its reads of ranges.
"""

import argparse
import gzip
import json
import sys
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

from check import History, brief, file_of
from eras import Line, counted

UPDATES = ("save", "create", "save_if", "delete")

# check.py lets a plain read be 3.5 s older than its bound. The lab's times are exact, so it gets the 3 s of P20.
EXACT_S = 0.5


def read(folders: list[Path]) -> list[Line]:
    """All machines' lines, on the Unix clock, each with its audit's name and what its workload says of it."""
    lines = []
    for folder in folders:
        run = json.loads((folder / "run.json").read_text())
        about = {"max_stale_s": run["workload"]["max_stale_s"], "may_split": bool(run["workload"].get("balance"))}
        for path in sorted([*folder.glob("history*.jsonl"), *folder.glob("history*.jsonl.gz")]):
            with gzip.open(path, "rt") if path.suffix == ".gz" else open(path) as file:
                for line in map(json.loads, file):
                    line["start_us"] += run["start_unix_us"]
                    line["end_us"] += run["start_unix_us"]
                    lines.append({**about, "source": path.name.split(".")[0], **line})
    return lines


def translate(lab: list[Line], slack_s: float) -> Iterator[Line]:
    """The lines that load.py would have recorded. A page of a listing becomes a look at each file that it covers."""
    files = {(it["project"], it["path"]) for it in lab if it["op"] in UPDATES}
    unsure = {(it["project"], it["path"]) for it in lab if (it["op"], it["outcome"]) == ("delete", "unknown")}
    paths = defaultdict(list)
    for project, path in sorted(files - unsure):
        paths[project].append(path)
    for it in lab:
        is_fresh = it["op"] == "fresh_read" or it["phase"] == "audit"
        line = {
            **{name: it[name] for name in ("phase", "source", "user", "site", "project", "path", "outcome")},
            **{name: it[name] for name in ("version", "asked", "if_version", "wrong") if it.get(name) is not None},
            "op": "get",
            "via": "keel",
            "key": "the lab",
            "stale": None if is_fresh else it["max_stale_s"] - EXACT_S,
            "t0": it["start_us"] / 1e6 - slack_s / 2,
            "t1": it["end_us"] / 1e6 + slack_s / 2,
            "sha": it.get("hash") and f"{it['hash']}-{it['size']}",
        }
        if it["op"] in UPDATES:
            yield update(line, it)
        elif it["op"] == "list" and it["outcome"] == "ok":
            listed, known = dict(it["listed"]), paths[it["project"]]
            end = len(known) if it["last_page"] else bisect_right(known, max(listed))
            for path in {*listed, *known[bisect_left(known, it["path"]) : end]}:
                outcome = "ok" if path in listed else "absent"
                shown = {"path": path, "outcome": outcome, "version": listed.get(path, 0), "via": "listing"}
                yield {**line, **shown, "bytes_unseen": True}
        elif it["outcome"] == "absent" and it.get("asked") and not it["version"]:
            yield {**line, "version": it["asked"] - 1, "asked": None, "only_a_bound": True}
        elif it["outcome"] == "gone":
            yield {**line, "wrong": "a version is gone, though the lab keeps all"}
        else:
            yield {**line, "bytes_unseen": it["op"] == "read_range" and it["outcome"] == "ok"}


def update(line: Line, it: Line) -> Line:
    line["op"] = "delete" if it["op"] == "delete" else "put"
    line["err"] = it.get("error")
    if it["outcome"] in ("conflict", "absent"):
        line["met"] = it.get("version")
    if it["outcome"] == "refused":
        line["outcome"] = "denied"
    # Unless a policy splits rings, all of a project is in one ring, and rule P17 orders its files.
    return line if it["may_split"] else {**line, "last": True, "cert": {"ring": it["project"]}}


class LabHistory(History):
    """The lab's audit reads no logs, so two rules about what exists are its own."""

    def __init__(self, lab: list[Line], slack_s: float = 0) -> None:
        lines = counted([{**line, "n": n} for n, line in enumerate(translate(lab, slack_s))])
        super().__init__([{"op": "projects", "keeps": {}, "projects": {}}, {"op": "audit_ends"}, *lines])
        self.by["get"] = [line for line in self.by["get"] if not line.get("bytes_unseen")]
        self.updates: list[Line] = self.by["put"] + self.by["delete"]

    def learn(self, line: Line, file: tuple[str, str], version: int, **facts: Any) -> None:
        if line.get("asked") not in (None, version):
            self.breach("P23", "another version than was asked for", line)
        if not line.get("only_a_bound"):
            facts = {"deleted": False} if line.get("bytes_unseen") else facts
            super().learn(line, file, version, **{**facts, "author": line["key"]})

    def survives(self) -> None:
        """Every audit finds every version that was reported saved."""
        audits = defaultdict(set)
        for line in self.by["get"]:
            if line["phase"] == "audit":
                is_found = line["outcome"] in ("ok", "absent") and line.get("asked")
                audits[line["source"]].add((file_of(line), line["version"]) if is_found else None)
        for line in self.updates:
            for name, found in audits.items() or [("an audit, since there was none", set())]:
                if line["outcome"] == "ok" and (file_of(line), line["version"]) not in found:
                    self.breach("P2-P5", f"not found by {name}", line)

    def was_sent_first(self) -> None:
        """No version is shown before an update that could have made it was sent, and there are no more than those."""
        saved: dict[tuple[str, str], dict[int, float]] = defaultdict(dict)
        unknown = defaultdict(list)
        for line in self.updates:
            if line["outcome"] == "ok":
                saved[file_of(line)][line["version"]] = line["t0"]
            elif line["outcome"] == "unknown":
                unknown[file_of(line)].append(line["t0"])
        for file, sights in self.sights.items():
            for line, version in sights:
                if saved[file].get(version, min(unknown[file], default=float("inf"))) > line["t1"]:
                    self.breach("P15", f"nobody had sent version {version}", line)
            if max(self.truth[file]) > len(saved[file]) + len(unknown[file]):
                self.breach("P25", f"{file} has more versions than updates")
        for line in self.updates:
            if line["outcome"] == "unknown" and line["landed"]:
                if self.seen[file_of(line)].at(line["t0"])[0] >= line["landed"]:
                    self.breach("P10", "it made a version that was known before it was sent", line)

    def judge(self, excused: Collection[str] | None = None) -> Any:
        """Updates are owed an answer, but for those at the `excused` sites. With None, no update is."""
        self.one_history()
        self.index()
        for rule in (self.nothing_forged, self.updates_once, self.was_sent_first, self.survives, self.order_of_reads):
            rule()
        for line in self.updates:
            if excused is not None and line["outcome"] in ("unknown", "denied") and line["site"] not in excused:
                self.breach("P31", "no definite answer", line)
        return self.breaches


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path, help="all of one run: one for each machine")
    parser.add_argument("--clock-slack-ms", type=float, default=0, help="by how much the machines' clocks may differ")
    parser.add_argument("--answers", nargs="*", metavar="SITE", help="every update is owed one, but at these sites")
    args = parser.parse_args()
    history = LabHistory(read(args.folders), args.clock_slack_ms / 1000)
    outcomes = Counter(line["outcome"] for line in history.updates)
    if not outcomes["ok"]:
        sys.exit("nothing was saved, so there is nothing to judge")
    breaches, start = history.judge(args.answers), min(line["t0"] for line in history.updates)
    for promise, count in Counter(breach[0] for breach in breaches).items():
        for _, text, lines in [breach for breach in breaches if breach[0] == promise][:3]:
            print(f"  {promise} (of {count}): {text}", *[f"\n      {brief(line, start)}" for line in lines])
    print(f"{'BROKEN' if breaches else 'held'}: updates {dict(outcomes)}, {len(history.by['get'])} reads")
    sys.exit(bool(breaches))


if __name__ == "__main__":
    main()
