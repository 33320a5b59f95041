#!/usr/bin/env python3
"""Judges a run of teams.py by the rules of check.py, and by the promises of rights that end, of locks and of passes.
`check_teams.py RUN_FOLDER...` exits with 1 on any breach."""

import json
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

import check
from check import INF
from check_features import OUTAGES, UNSURE, Test
from eras import Line

CLOCKS_S = 3.5  # By how much a ring's time may differ from the record's.
LEASE_S = 60
ANSWERS = ("ok", "absent", "conflict")


class Teams:
    def __init__(self, lines: list[Line], outages: list[tuple[float, float]]) -> None:
        """The lines of teams.jsonl, and the times in which no answer is owed."""
        self.outages = outages
        self.by: dict[str, list[Line]] = defaultdict(list)
        for line in lines:
            self.by[line["op"]].append(line)
        self.files = self.by["papers"][0]["files"]

    def tests(self) -> Iterator[Test]:
        for rule in (self.rights, self.reads, self.saves, self.turns, self.rows, self.passes, self.looks, self.answers):
            yield from rule()

    def terms(self, holder: str) -> Iterator[tuple[Line, Line]]:
        """Each grant to a holder, with the command that ended it."""
        ends = [it for it in self.by["end"] if it["holder"] == holder]
        for grant in (it for it in self.by["grant"] if it["holder"] == holder):
            yield grant, next((it for it in ends if it["t0"] > grant["t0"]), {"t0": INF, "t1": INF})

    def may_hold(self, holder: str, since: float, until: float, slack: float) -> bool:
        return any(
            grant["t0"] < until and since < end["t1"] and since < (grant["until"] or INF) + slack
            for grant, end in self.terms(holder)
        )

    def surely_holds(self, it: Line) -> bool:
        return any(
            grant["exit"] == 0
            and grant["t1"] < it["t0"]
            and it["t1"] < min(end["t0"], (grant["until"] or INF) - CLOCKS_S)
            for grant, end in self.terms(it["holder"])
        )

    def rights(self) -> Iterator[Test]:
        limits = {it["holder"]: it["limit"] for it in self.by["grant"] if it.get("limit")}
        for it in self.by["attempt"]:
            yield "P540", not it["shows_hidden"], "a name or a byte from outside the folder", [it]
            if not it["is_allowed"]:
                is_empty_box = it["act"] == "list" and it["via"] == "link"  # A drop box has a page of its own.
                promise = "P541" if it["act"] == "older" else "P402/P540"
                yield promise, it["outcome"] != "ok" or is_empty_box, "beyond what the right allows", [it]
            elif not self.may_hold(it["holder"], it["t0"], it["t1"], CLOCKS_S):
                yield "P401/P403/P542", it["outcome"] not in ANSWERS, "served after the right had ended", [it]
            elif self.surely_holds(it):
                mine = (one for one in self.by["attempt"] if one["holder"] == it["holder"] and one["act"] == "save")
                offered = sum(one["size"] + 500 for one in mine if one["outcome"] != "denied" and one["t0"] < it["t0"])
                is_full = offered + it["size"] + 500 > limits.get(it["holder"], INF)
                yield "P45/P400", it["outcome"] in ("ok", "unknown") or is_full, "refused within its right", [it]
        for holder, limit in limits.items():
            paths = {it["path"] for it in self.by["attempt"] if it["holder"] == holder and it["act"] == "save"}
            taken = sum(file["size"] for path, file in self.files.items() if path in paths)
            yield "P541", taken <= limit, f"the drop box of {holder} took {taken} bytes", []
        for it in self.by["grant"]:
            is_late = it["exit"] == 2 and (it["until"] or INF) < it["t1"]
            is_repeated = it["tries"] > 1 and it["holder"].startswith("device")  # An invitation works once.
            yield "P45", it["exit"] == 0 or is_late or is_repeated, "a right cannot be given", [it]
        for it in self.by["end"]:
            grant = next(grant for grant, end in self.terms(it["holder"]) if end is it)
            has_gone = it["tries"] > 1 or grant["exit"] != 0 or (grant["until"] or INF) < it["t1"] + CLOCKS_S
            is_done = it["exit"] == 0 or it["exit"] == 3 and has_gone
            yield "P45", is_done, "a right cannot be ended", [it]
        yield "P542", not self.by["secrets"][0]["logged"], "a log has a link's secret", self.by["secrets"]

    def reads(self) -> Iterator[Test]:
        for it in (it for it in self.by["attempt"] if it["act"] == "read" and it["outcome"] == "ok"):
            saves = [one for one in self.by["replace"] if one["path"] == it["path"]]
            shown = next((one for one in saves if one["sha"] == it["sha"]), None)
            yield "P15", shown is not None, "bytes that nobody sent", [it]
            if shown and shown["exit"] == 0:
                later = [one for one in saves if one.get("version", 0) > shown["version"] and one["t1"] < it["t0"]]
                yield "P19/P540", not later, "a holder's read lacks an earlier save", [*later[:1], it]

    def saves(self) -> Iterator[Test]:
        for it in (it for it in self.by["attempt"] if it["act"] == "save"):
            file = self.files.get(it["path"])
            if it["outcome"] == "ok":
                yield "P2-P5", bool(file) and file["sha"] == it["sha"], "a holder's save is lost", [it]
            elif it["outcome"] != "unknown":
                yield "P27", not file, "a save that was refused is there", [it]
            if file:
                # A version's time is cut to whole seconds, as a right's end is.
                terms = self.terms(it["holder"])
                is_within = any(
                    grant["t0"] - CLOCKS_S - 1 < file["time"] < min(end["t1"] + CLOCKS_S, grant["until"] or INF)
                    for grant, end in terms
                )
                yield "P403", is_within, f"saved at {file['time']}, with no right", [it]
        for path in self.by["papers"][0]["hidden"]:
            yield "P540", self.files.get(path, {}).get("version") == 1, f"{path} was changed", []

    def may_have_lapsed(self, turn: Line, until: float) -> bool:
        """A lock lapses if its mount is killed or cut off for a minute. The next mount at its folder need not wait."""
        return bool(until - turn["t0"] > LEASE_S - CLOCKS_S or self.was_killed(turn, turn["t1"]))

    def was_killed(self, turn: Line, until: float) -> bool:
        return any(it["user"] == turn["user"] and turn["mounted"] < it["t0"] < until + 1 for it in self.by["kill"])

    def turns(self) -> Iterator[Test]:
        ledger = self.by["ledger"][0]
        turns = sorted((it for it in self.by["turn"] if "locked" in it), key=lambda it: it["locked"])
        for path in {it["path"] for it in turns}:
            mine = [it for it in turns if it["path"] == path]
            for one, other in pairwise(mine):
                overlap = other["locked"] < one.get("unlocked", 0) and not self.may_have_lapsed(one, other["locked"])
                yield "P550", not overlap, "two held one lock", [one, other]
                yield "P554", one.get("synced", 0) < other["locked"], "fsync succeeded under a lost lock", [one, other]
            owed: set[str] = set()
            for it in mine:
                lacks = owed - set(it.get("entries", owed))
                yield "P551", not lacks, f"a holder does not see the entries {lacks}", [it]
                yield "P551", not it.get("lacks"), "a holder does not see an earlier holder's closed file", [it]
                following = next((one["locked"] for one in mine if one["locked"] > it["locked"]), it["t1"])
                if it.get("synced") or it.get("written") and not self.may_have_lapsed(it, following):
                    owed.add(it["entry"])
                if it.get("moved") == 0:
                    yield "P552", self.may_have_lapsed(it, it["t1"]), "a locked file was moved", [it]
            if not any(it.get("moved", 4) != 4 for it in mine):
                lost = owed - set(ledger["books"].get(path, []))
                yield "P551", not lost, f"{path} has lost the entries {lost}", []
        kept = {entry for entries in ledger["books"].values() for entry in entries}
        for it in self.by["turn"]:
            yield "P101", not it.get("written") or it["entry"] in kept, "an entry is in no copy of its book", [it]
            errors = [None, "ENOLCK", *OUTAGES, *["ESTALE"] * ("locked" in it and self.may_have_lapsed(it, it["t1"]))]
            yield "P550", it.get("error") in errors, "an error that no fault explains", [it]
        for it in self.by["unmount"]:
            yield "P101", it["exit"] in (0, 4), "unmounting failed in the calm", [it]

    def rows(self) -> Iterator[Test]:
        ledger = self.by["ledger"][0]
        counts, entries = [n for n, _ in ledger["rows"]], {entry for _, entry in ledger["rows"]}
        is_sound = ledger["soundness"] == "ok" and counts == list(range(len(counts)))
        yield "P553", is_sound, "the database is damaged, or two rows were made from one state", [ledger]
        for it in (it for it in self.by["row"] if it.get("committed")):
            yield "P553", it["entry"] in entries, "a committed row is lost", [it]

    def passes(self) -> Iterator[Test]:
        for history in self.by["histories"]:
            first = history["logs"][0]
            is_one = all(log == first for log in history["logs"]) and len(set(first)) == len(first)
            yield "P490", is_one, "a folder's files were not saved by the same passes, once each", [history]
            for it in (it for it in self.by["pass"] if it["path"] == history["path"]):
                if it["exit"] == 0:
                    yield "P63", it["number"] in first, "a pass that succeeded is not there", [it]
                elif it["exit"] not in UNSURE or check.is_said_unsaved(it):
                    yield "P490/P160", it["number"] not in first, "a pass that failed is there", [it]
                yield "P69", it["exit"] in (0, 4, *UNSURE), "a pass was refused", [it]

    def looks(self) -> Iterator[Test]:
        order = {it["path"]: it["logs"][0] for it in self.by["histories"]}
        for it in (it for it in self.by["look"] if it["exit"] in (0, 3)):
            is_whole = it["count"] in (0, it["files"]) and len(it["shown"]) <= 1
            yield "P490", is_whole and it["is_true"], "part of a pass, or bytes that nobody sent", [it]
            places = {number: place for place, number in enumerate(order[it["path"]])}
            place = max((places.get(number, INF) for number in it["shown"]), default=-1)
            yield "P5", place < INF, "a pass that was seen is not there", [it]
            saved = (one for one in self.by["pass"] if one["path"] == it["path"] and one["exit"] == 0)
            owed = (one for one in saved if one["t1"] < it["t0"] and (not it["stale"] or one["user"] == it["user"]))
            floor = max((places.get(one["number"], -1) for one in owed), default=-1)
            yield "P16/P19", place >= floor, "it lacks an earlier pass", [it]

    def answers(self) -> Iterator[Test]:
        for it in (it for op in ("attempt", "replace", "pass", "look") for it in self.by[op]):
            yield (
                "P69",
                it.get("exit") in (0, 3, 4, 6, *UNSURE) and it.get("outcome") != "failed",
                "a false error",
                [it],
            )
            if not it.get("killed") and not any(it["t0"] < end and start < it["t1"] for start, end in self.outages):
                has_answer = it.get("exit", 0) not in UNSURE and it.get("outcome") != "unknown"
                if it["op"] == "attempt" and self.may_hold(it["holder"], it["t0"], it["t1"], CLOCKS_S):
                    # Members decline an upload without the right. If that changes meanwhile, nothing proves a refusal.
                    has_answer |= not self.surely_holds(it) and "says that you may not write" in it.get("err", "")
                yield "P24/P31-P33", has_answer, f"no answer to a {it['op']} while at most f were faulty", [it]


class History(check.History):
    def __init__(self, folder: Path) -> None:
        super().__init__(*check.read(folder))
        self.further = [json.loads(line) for line in (folder / "teams.jsonl").read_text().splitlines()]

    def judge(self) -> Any:
        super().judge()
        self.audited = bool(self.by["teams_audited"])
        for promise, has_held, text, lines in Teams(self.further, self.outages()).tests() if self.audited else []:
            self.counts[promise] += 1
            if not has_held:
                self.breach(promise, text, *lines)
        return self.breaches


if __name__ == "__main__":
    check.main(History)
