"""Reads histories, of `record.py` or of `keel-lab`, and indexes what each file's lines prove."""

import gzip
import json
import math
from bisect import bisect_left, bisect_right, insort
from collections import defaultdict
from itertools import accumulate

UPDATES = {"save", "create", "save_if", "delete"}
DELETED = "deleted"
ORDERS = {"order", "limits", "erase", "new_key", "policy"}  # Of operators and owners.
FOLDERS = {"upload", "download"}
NAMES = {"move", "look", "moved_file", "removal"}  # Of `names.py`.
PROBES = {"generation", "search", "capped_save", "restored_folder", "survey"}  # Of the full storm.


def load(folders):
    """Puts all lines on the Unix clock, and adds the audit that each is from and the lab's bound on staleness."""
    lines = []
    for folder in folders:
        is_lab = (folder / "run.json").exists()
        run = json.loads((folder / "run.json").read_text()) if is_lab else {"workload": {}, "start_unix_us": 0}
        for path in sorted([*folder.glob("history*.jsonl"), *folder.glob("history*.jsonl.gz")]):
            with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as file:
                source = f"{'the lab' if is_lab else folder.name}, {path.name.split('.')[0]}"
                common = {"max_stale_s": run["workload"].get("max_stale_s"), "source": source, "by": "lab"}
                for line in ({**common, **json.loads(text)} for text in file):
                    line["start_us"] += run["start_unix_us"]
                    line["end_us"] += run["start_unix_us"]
                    lines.append(line)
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
    if line["outcome"] not in ("ok", "absent", "conflict", "gone"):
        return []
    if line["op"] == "list":
        return [((line["project"], path), version) for path, version in line["listed"]]
    return [(file_of(line), line["version"])] if line.get("version") else []


def size_before(plan):
    """How many members a ring had before a recovery."""
    return len(plan["survivors"] + plan["no key"] + plan["missing"])


def quorum_answered(plan):
    return len(plan["survivors"] + plan["no key"]) >= 2 * (size_before(plan) // 3) + 1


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

    def earliest(self, version):
        """Before this time, the version cannot have existed."""
        saved = [(number, lines[0]["start_us"]) for number, lines in self.saved.items()]
        starts = sorted([start for _, start in saved] + [line["start_us"] for line in self.unknown])
        if version > len(starts):
            return math.inf
        return max([starts[version - 1], *(start for number, start in saved if number <= version)])


class Index:
    def __init__(self, lines, slack_us=0):
        self.slack_us, self.all = slack_us, lines
        self.orders = [line for line in lines if line["op"] in ORDERS]
        self.folders = [line for line in lines if line["op"] in FOLDERS]
        self.names = {op: [line for line in lines if line["op"] == op] for op in NAMES}
        self.probes = {op: [line for line in lines if line["op"] == op] for op in PROBES}
        apart = ORDERS | FOLDERS | NAMES | PROBES
        self.lines = lines = [line for line in lines if line["op"] not in apart]
        self.cuts = defaultdict(list)  # By project, where it was split, and when that was first ordered.
        for order in self.orders:
            for project, path in order.get("cuts", []):
                self.cuts[project] = sorted([*self.cuts[project], (path, order["start_us"])])
        self.files, self.paths = defaultdict(File), defaultdict(list)
        own, horizons = defaultdict(list), defaultdict(list)
        for line in lines:
            self._note(line)
        for order in (order for order in self.orders if "located" in order):
            self._note_automatic_cuts(order)
        for line in lines:
            for file, version in sightings(line):
                self.files[file].seen.append((line["end_us"], version))
                own[line["user"], file].append((line["end_us"], version))
            for file, time in self._horizons(line):
                for part in self._parts_beside(file, line["end_us"]):
                    horizons[line["user"], file[0], part].append((line["end_us"], time))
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

    def _note_automatic_cuts(self, order):
        """Each counts from when the policy was signed. A project that the operator cannot read may be cut at any file."""
        unlocated = [file for file in self.files if file[0] not in order["located"]]
        ordered = {(project, path) for project, cuts in self.cuts.items() for path, _ in cuts}
        for project, path in {*map(tuple, order["found_cuts"]), *unlocated} - ordered:
            insort(self.cuts[project], (path, order["start_us"]))

    def _horizons(self, line):
        """Pairs of a file and a time: the answer came from a state of its ring that holds all saved before then."""
        answered = line["outcome"] in ("ok", "absent", "gone") or sightings(line)
        if answered and (line["op"] in UPDATES or is_fresh(line)):
            yield file_of(line), line["start_us"]
            yield from ((file, line["start_us"]) for file, _ in sightings(line))
        for file, version in sightings(line):
            yield from ((file, writer["start_us"]) for writer in self.files[file].saved.get(version, []))

    def _part(self, file):
        """The parts of a project lie between its cuts, and are numbered from 0."""
        return bisect_right(self.cuts[file[0]], (file[1], math.inf))

    def _parts_beside(self, file, time):
        """Those that still shared a ring with the file at that time."""
        cuts, low = self.cuts[file[0]], self._part(file)
        high = low
        while low > 0 and cuts[low - 1][1] > time + self.slack_us:
            low -= 1
        while high < len(cuts) and cuts[high][1] > time + self.slack_us:
            high += 1
        return range(low, high + 1)

    def known_before(self, file, time):
        return self.files[file].known.before(time - self.slack_us)

    def owed_to_user(self, line, file):
        """The oldest version of a file that is no step back for this user, from all they saw in its ring."""
        own = self.own.get((line["user"], file))
        horizons = self.horizons.get((line["user"], file[0], self._part(file)))
        horizon = horizons.before(line["start_us"]) if horizons else -math.inf
        return max(own.before(line["start_us"]) if own else 0, self.known_before(file, horizon))
