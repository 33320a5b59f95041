#!/usr/bin/env python3
"""Judges records of losses.py against the four promises that hold beyond the assumptions, by whole version numbers.

`check_losses.py RUN_FOLDER...` exits with 1 on any breach.
"""

import json
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from check import UPDATES, Before, History, file_of, main
from eras import ERA, Line

File = tuple[str, str]

LAG_S = 5  # After this long, every server that runs has heard of a save.


class Losses(History):
    def judge(self) -> Any:
        for line in self.by["delete"]:
            if line["via"] == "web":  # The site does not say a delete's number.
                line["outcome"] = "unknown"
        for line in self.by["put"] + self.by["delete"]:
            line["landed"] = line["version"] if line["outcome"] == "ok" else None
        self.one_history()
        self.breaches: list[Any] = [("P93", *breach[1:]) for breach in self.breaches]
        self.kept = {file: [entry[0] for entry in log["logged"]] for file, log in self.final.items()}
        self.read = {(file_of(it), it["version"]): it for it in self.ok("get") if it["phase"] == "audit"}
        rules = [self.true_bytes, self.operators, self.comes_back, self.void_rights]
        if self.audited:
            rules += [self.conditions, self.told, self.one_end, self.keeps_what_is_left, self.last_copies]
        for rule in rules:
            rule()
        for line in self.by["recorder_error"]:
            self.breach("recorder", line["error"])
        # Servers whose disks were put back say so.
        return [breach for breach in self.breaches if breach[0] != "suspect"]

    def ok(self, *ops: str) -> Iterator[Line]:
        """But for the project whose versions expire."""
        lines = (line for op in ops for line in self.by[op])
        return (line for line in lines if line["outcome"] == "ok" and line["project"] not in self.keeps)

    def is_dropped(self, file: File, version: int) -> bool:
        return file[0] not in self.keeps and not file[1].endswith("/") and version not in self.kept.get(file, [])

    def true_bytes(self) -> None:
        for line in self.lines:
            # A loss makes the gateway refuse. That is no wrong byte.
            if "wrong" in line and not (line["via"] == "s3" and "ended with" in line["wrong"]):
                self.breach("P15", line["wrong"], line)
        for line in self.ok("get"):
            self.counts["P15"] += 1
            if not any(sent["project"] == line["project"] for sent in self.sent[line["sha"]]):
                self.breach("P15", "bytes that nobody sent", line)
            if line.get("asked") not in (None, line["version"]):
                self.breach("P93", "a number was answered with another version", line)

    def void_rights(self) -> None:
        if not any("SAVES MAY BE LOST" in line["out"] + line["err"] for line in self.by["order"]):
            return
        for line in self.by["holder"]:
            self.counts["P555"] += 1
            has_right = line["when"] == "given" or line["when"] == "confirmed" and line["user"] == "stayer"
            if line["exit"] not in (0 if has_right else 6, 5):
                self.breach("P555", "a right is not as a loss leaves it", line)

    def conditions(self) -> None:
        for line in self.ok(*UPDATES):
            log = [*self.kept.get(file_of(line), []), 0]
            if line.get("if_version") is not None and line["version"] in log:
                self.counts["P93"] += 1
                if log[log.index(line["version"]) + 1] != line["if_version"]:
                    self.breach("P93", "a condition matched another version than it named", line)

    def answers(self) -> Iterator[tuple[Line, File, int]]:
        """Each read of a latest version, with the version that it gave, or 0."""
        for line in self.by["get"]:
            if line["outcome"] in ("ok", "absent") and not line.get("asked") and line["project"] not in self.keeps:
                if line["version"] or line["via"] == "keel":
                    yield line, file_of(line), line["version"]
        for line in self.ok("ls"):
            yield from ((line, (line["project"], path), version) for path, version in line["listed"])

    def told(self) -> None:
        """Until she accepts the loss, a user who saw a dropped version gets no answer from the other history."""
        split = {line["words"][2].partition("/")[0] for line in self.by["order"] if line["words"][0] == "split"}
        saw = defaultdict(list)
        for file, sights in self.sights.items():
            for line, version in sights:
                if self.is_dropped(file, version) and not line.get("killed") and line.get("exit", 0) in (0, 3, 4):
                    saw[line["user"], file[0]].append((line, file, version))
        self.counts["dropped"] = len({sight[1:] for sights in saw.values() for sight in sights})
        self.counts["told"] = sum("accept-loss" in line.get("err", "") for line in self.lines)
        for line, file, version in self.answers():
            accepts = [it for it in self.by["accept"] if it["user"] == line["user"] and file[0] in it["accepted"]]
            if version and self.is_dropped(file, version) or any(it["t0"] < line["t1"] for it in accepts):
                continue
            self.counts["P94"] += 1
            for sight, seen_file, seen in saw[line["user"], file[0]]:
                is_later_era = file[0] not in split and version // ERA > seen // ERA
                if sight["t1"] < line["t0"] and (seen_file == file or is_later_era):
                    self.breach("P94", f"{file}: {version}, with no word of the dropped {seen}", sight, line)
                    break

    def comes_back(self) -> None:
        for line in self.by["calm"] + self.by["repeated"]:
            self.counts["P95"] += 1
            if not line["ok"]:
                self.breach("P95", f"the cluster did not come back: {line.get('left') or line['words']}")

    def one_end(self) -> None:
        for line in self.by["put"]:
            if line.get("last") and line["outcome"] != "ok":
                self.breach("P95", "a ring does not save in the end", line)
        for line in self.by["log"]:
            if line["phase"] == "last":
                self.counts["P95"] += 1
                if line["logged"] != self.final.get(file_of(line), {}).get("logged"):
                    self.breach("P95", "a user ends on another history than the audit", line)
        floors = {
            file: Before((line["t1"], version, line) for line, version in sights if not self.is_dropped(file, version))
            for file, sights in self.sights.items()
        }
        for line, file, version in self.answers():
            if line["stale"] is None and file in floors:
                self.counts["P19"] += 1
                if version < (floor := floors[file].at(line["t0"]))[0]:
                    self.breach("P19", f"{file}: {version} after {floor[0]}, which was kept", floor[1], line)

    def keeps_what_is_left(self) -> None:
        safe, loss, recovered = (self.by[op][0]["t0"] for op in ("safe_until", "loss", "recovered"))
        kind, set_aside = self.by["run"][0]["scenario"], set(self.by["set_aside"][0]["tags"])
        for line in self.ok(*UPDATES):
            self.counts["P96"] += 1
            is_dropped = self.is_dropped(file_of(line), line["version"])
            is_unread = line["op"] == "put" and (file_of(line), line["version"]) not in self.read
            was_heard = line["t1"] < loss - LAG_S
            # A restore saves no bytes of its own.
            is_safe = line["t1"] < safe - LAG_S or line["t0"] > recovered and "restored" not in line
            if is_safe and (is_dropped or is_unread):
                self.breach("P96", "a save is lost that was in the backups, or came after the recovery", line)
            elif is_dropped and was_heard and kind.endswith("_restored"):
                self.breach("P96", "a save that the secondaries knew has lost its number", line)
            elif is_dropped and was_heard and kind == "dropped" and line["op"] == "put" and line["project"] != "secret":
                self.counts["set aside"] += 1
                if line["tag"] not in set_aside:
                    self.breach("P96", "no server has set this dropped save aside", line)

    def last_copies(self) -> None:
        """After the loss, a sync replaces or deletes a local file only if Keel can give its bytes, or it keeps them."""
        readable = {(file, line["sha"]) for (file, _), line in self.read.items()}
        for line in self.by["sync"]:
            for name, sha in line["before"].items():
                if line["t0"] > self.by["recovered"][0]["t0"] and line["after"].get(name) != sha:
                    self.counts["P99"] += 1
                    if ((line["project"], "sync/" + name), sha) not in readable and sha not in line["kept"]:
                        self.breach("P99", f"sync destroyed the last copy of {name}", line)


def read(folder: Path) -> Losses:
    lines = [json.loads(line) for line in open(folder / "record.jsonl") if line.endswith("\n")]
    return Losses(lines, {path.name: path.read_text(errors="replace") for path in (folder / "logs").glob("*.log")})


if __name__ == "__main__":
    main(read)
