#!/usr/bin/env python3
"""Judges a run of shortages.py by the rules of check.py, and by the promises to its further users.
`check_shortages.py RUN_FOLDER...` exits with 1 on any breach."""

import json
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import check
from check_features import Test
from eras import File, Line

CLOCKS_S = 3.5  # By how much a ring's time may differ from the record's.
REFUSALS = (4, 6)


class Shortages:
    def __init__(self, history: check.History, lines: list[Line]) -> None:
        """A history that has been judged, and the lines of shortages.jsonl."""
        self.history = history
        self.by: dict[str, list[Line]] = defaultdict(list)
        for line in lines:
            self.by[line["op"]].append(line)

    def tests(self) -> Iterator[Test]:
        for rule in (self.offers, self.stranded, self.mirrors, self.public, self.past):
            yield from rule()

    def states(self, file: File, since: float, until: float) -> set[str | None]:
        """The hashes that a file may have had between two times. `None` is for no file."""
        history = self.history
        floor = history.seen[file].at(since)[0]
        updates = (it for it in history.by["put"] + history.by["delete"] if check.file_of(it) == file)
        later = {it["landed"] for it in updates if it["t0"] > until and it["fate"] == "ok"}
        return {history.fact(file, n, "sha") for n in {0, *history.truth[file]} - later if n >= floor}

    def offers(self) -> Iterator[Test]:
        names = set(self.by["crowd"][0]["names"])
        for it in self.by["offer"]:
            if check.is_said_unsaved(it):
                yield "P160", it["path"] not in names, "a save that was reported as not applied is there", [it]
            elif it["outcome"] == "ok":
                yield "P113", it["path"] in names, "a save that returned is not there", [it]

    def stranded(self) -> Iterator[Test]:
        for it in (it for it in self.history.by["get"] if it.get("stranded")):
            yield "P177", it["outcome"] == "ok", "no answer from a site that restarted without a quorum", [it]
            if it.get("newest") and it["outcome"] == "ok":
                yield "P178", it["version"] == it["met"], "older than what the site's member held", [it]
                yield "P178", it["stale"] is not None, "no quorum answered, and no age was told", [it]

    def mirrors(self) -> Iterator[Test]:
        for it in self.by["watch_ends"]:
            yield "P190", it["exit"] in (None, 5), "a watch ended by itself", [it]
        for it in self.by["mirror"]:
            for name in {*it["source"], *it["copy"]}:
                is_same = it["source"].get(name) == it["copy"].get(name)  # With one writer, no conflict is true.
                yield "P190", is_same, f"the folders differ in {name}", [it]
        for it in self.by["grown"]:
            yield "P191", it["exit"] == 0 and it["is_a_start"], "a version is not a start of its file", [it]

    def public(self) -> Iterator[Test]:
        for it in (it for it in self.by["public"] if it["status"] != 503):
            if it["kind"] == "read":
                shown = {200: it["sha"], 404: None}.get(it["status"], "an error")
                is_current = shown in self.states(("alpha", "k/r"), it["t0"], it["t1"])
                yield "P185", is_current, "a read that is not of the current file", [it]
            elif it["kind"] == "list":
                is_public = it["status"] == 200 and all(name.startswith("k/") for name in it["names"])
                yield "P185", is_public, "a listing that is not of the public folder", [it]
            elif it["kind"] == "hidden":
                yield "P185", it["status"] in (400, 403, 404), "what is hidden was served", [it]
            else:
                yield "P186", it["status"] == 403, "a change was not refused", [it]

    def past(self) -> Iterator[Test]:
        for it in (it for it in self.by["past"] if it["exit"] != 5):
            shown = {0: it["sha"], 3: None}.get(it["exit"], "an error")
            then = self.states(check.file_of(it), it["moment"] - CLOCKS_S, it["moment"] + CLOCKS_S)
            yield "P120", shown in then, "not the version of that time", [it]
        for it in self.by["meddle"]:
            yield "P124", it["exit"] in (5, *REFUSALS), "a change to snapshots was not refused", [it]
        for it in self.by["paper"]:
            yield "P122", it["is_same"] or it["exit"] == 5, "a snapshot changed", [it]
            yield "P126", it["exit"] == 0 or not it["is_owed"], "a server in reach has the snapshot", [it]


class History(check.History):
    def __init__(self, folder: Path) -> None:
        super().__init__(*check.read(folder))
        self.further = [json.loads(line) for line in (folder / "shortages.jsonl").read_text().splitlines()]

    def judge(self) -> Any:
        super().judge()
        self.audited = bool(self.by["shortages_audited"])
        for promise, has_held, text, lines in Shortages(self, self.further).tests() if self.audited else []:
            self.counts[promise] += 1
            if not has_held:
                self.breach(promise, text, *lines)
        return self.breaches


if __name__ == "__main__":
    check.main(History)
