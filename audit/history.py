"""Reads histories, of `record.py` or of `keel-lab`, and indexes what each file's lines prove."""

import gzip
import json
import math
from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate

UPDATES = {"save", "create", "save_if", "delete"}
DELETED = "deleted"


def load(folders):
    """Adds to each line the history that it is from, and the lab's bound on staleness."""
    lines = []
    for folder in folders:
        setup = folder / "setup.json"
        max_stale_s = json.loads(setup.read_text())["workload"]["max_stale_s"] if setup.exists() else None
        for path in sorted([*folder.glob("history*.jsonl"), *folder.glob("history*.jsonl.gz")]):
            with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as file:
                common = {"max_stale_s": max_stale_s, "source": path.name.split(".")[0]}
                lines += ({**common, **json.loads(text)} for text in file)
    return lines


def is_fresh(line):
    return line.get("fresh", line["op"] == "fresh_read" or line["phase"] == "audit")


def is_saved(line):
    return line["op"] in UPDATES and line["outcome"] == "ok"


def file_of(line):
    return line["project"], line["path"]


def content_of(line):
    """What the line says is in its version, or in the version that it wants to make. None if it does not say."""
    if line["op"] == "delete" or line["outcome"] == "absent":
        return DELETED
    return None if line["op"] in ("read_range", "list", "log") else (line.get("hash"), line.get("size"))


def sightings(line):
    """The versions that an answer shows to exist, as pairs of file and number."""
    if line["outcome"] not in ("ok", "absent", "conflict"):
        return []
    if line["op"] == "list":
        return [((line["project"], path), version) for path, version in line["listed"]]
    return [(file_of(line), line["version"])] if line.get("version") else []


class Rising:
    """The highest value that was known before a given time."""

    def __init__(self, pairs, lowest=0):
        pairs = sorted(pairs)
        self.times = [time for time, _ in pairs]
        self.highest = list(accumulate((value for _, value in pairs), max, initial=lowest))

    def before(self, time):
        return self.highest[bisect_left(self.times, time)]


class File:
    def __init__(self):
        self.saved = defaultdict(list)  # By version, the updates that were told that they made it.
        self.unknown = []  # The updates that may have applied.
        self.claims = defaultdict(list)  # By version, the lines that tell its content.
        self.seen = []  # When each version was shown to somebody.
        self.known = None

    def may_be_absent_from(self, version):
        """Whether the file may have been absent at this version, or at a later one."""
        return (
            version == 0
            or any(line["op"] == "delete" for line in self.unknown)
            or any(lines[0]["op"] == "delete" for number, lines in self.saved.items() if number >= version)
        )


class Index:
    def __init__(self, lines, slack_us=0):
        self.lines, self.slack_us = lines, slack_us
        self.files, self.paths = defaultdict(File), defaultdict(list)
        own, horizons = defaultdict(list), defaultdict(list)
        for line in lines:
            self._note(line)
        for line in lines:
            for file, version in sightings(line):
                self.files[file].seen.append((line["end_us"], version))
                own[line["user"], file].append((line["end_us"], version))
            horizons[line["user"], line["project"]].append((line["end_us"], self._horizon(line)))
        for (project, path), file in sorted(self.files.items()):
            file.known = Rising(file.seen)
            self.paths[project].append(path)
        self.own = {key: Rising(pairs) for key, pairs in own.items()}
        self.horizons = {key: Rising(pairs, -math.inf) for key, pairs in horizons.items()}

    def _note(self, line):
        if line["op"] == "list":
            return
        file, update = self.files[file_of(line)], line["op"] in UPDATES
        if is_saved(line):
            file.saved[line["version"]].append(line)
        if update and line["outcome"] == "unknown":
            file.unknown.append(line)
        if line["outcome"] in ("ok", "absent") and line.get("version") and content_of(line):
            file.claims[line["version"]].append(line)

    def _horizon(self, line):
        """The answer came from a state of its project that holds everything saved before this time."""
        answered = line["outcome"] in ("ok", "absent", "conflict")
        times = [line["start_us"]] if answered and (line["op"] in UPDATES or is_fresh(line)) else []
        for file, version in sightings(line):
            times += (writer["start_us"] for writer in self.files[file].saved.get(version, []))
        return max(times, default=-math.inf)

    def known_before(self, file, time):
        return self.files[file].known.before(time - self.slack_us)

    def owed_to_user(self, line, file):
        """The oldest version of a file that is no step back for this user, from all they saw in its project."""
        own = self.own.get((line["user"], file))
        horizon = self.horizons[line["user"], line["project"]].before(line["start_us"])
        return max(own.before(line["start_us"]) if own else 0, self.known_before(file, horizon))
