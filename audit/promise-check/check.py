#!/usr/bin/env python3
"""Judges a record against PROMISES.md. It uses nothing of Keel. `check.py RUN_FOLDER...` exits with 1 on any breach."""

import bisect, json, re, sys
from collections import Counter, defaultdict
from pathlib import Path

from eras import counted

INF = float("inf")
UPDATES = ("put", "delete")
OWN_CHECKS = ["one half would have no keys"]  # An order that the command itself refuses exits with 1.


class Before:
    """The greatest value among the events that ended before a time."""

    def __init__(self, events):
        self.times, self.best = [], []
        for t, value, line in sorted(events, key=lambda e: e[0]):
            if not self.best or value > self.best[-1][0]:
                self.times.append(t)
                self.best.append((value, line))

    def at(self, t):
        i = bisect.bisect_left(self.times, t)
        return self.best[i - 1] if i else (0, None)


def file_of(line):
    return line["project"], line["path"]


def is_said_unsaved(line):
    """Whether an update's error says that it was not applied. An SDK's last attempt says nothing of the others."""
    return bool(line.get("changed_nothing") or "not saved: " in (line.get("err") or "") and line.get("attempts", 1) == 1)


class History:
    def __init__(self, lines, logs=None):
        self.lines, self.logs, self.breaches, self.counts = lines, logs or {}, [], Counter()
        self.by = defaultdict(list)
        for line in lines:
            self.by[line["op"]].append(line)
        self.audited = bool(self.by["audit_ends"])
        self.keeps, self.projects = self.by["projects"][0]["keeps"], self.by["projects"][0]["projects"]
        # What is known of each version: "sha" (None for a delete), and from logs "request" and "author".
        self.truth, self.sent = defaultdict(dict), defaultdict(list)
        for line in self.by["put"] + self.by["edit"]:
            self.sent[line["sha"]].append(line)
        self.final = {file_of(l): l for l in self.by["log"] if l["phase"] == "audit" and l["outcome"] == "ok"}
        self.sights = defaultdict(list)  # For each file: (line, version)
        self.settled = {l["of"]: l for l in self.by["outcome"] if l["outcome"] != "unknown"}

    def breach(self, promise, text, *lines):
        self.breaches.append((promise, text, [l for l in lines if l]))

    def learn(self, line, file, version, **facts):
        """P9: all that anyone is told of a version agrees."""
        self.counts["P9"] += 1
        known = self.truth[file].setdefault(version, {})
        if "sha" in facts:
            facts["deleted"] = facts["sha"] is None
        for name, value in facts.items():
            old, where = known.setdefault(name, (value, line))
            if old != value:
                self.breach("P9", f"{file} version {version} has two of {name}: {old} and {value}", where, line)
        self.sights[file].append((line, version))

    def fact(self, file, version, name):
        return self.truth[file].get(version, {}).get(name, (None,))[0]

    def second_clicks(self):
        """The site answers a delete that conflicts like one that applied, if that user has deleted the file meanwhile.
        It is taken so only if another update was given its number, and that user's other delete is in the record."""
        saved = [l for l in self.by["put"] + self.by["delete"] if l["outcome"] == "ok"]
        for line in [l for l in saved if (l["via"], l["op"]) == ("web", "delete")]:
            others = [l for l in saved if l is not line and file_of(l) == file_of(line) and l["t0"] < line["t1"] and l["version"] >= line["version"]]
            hers = [l for l in others if l["op"] == "delete" and l["user"] == line["user"] and l["via"] != "web"]
            was_latest = any(not any(l["version"] > it["version"] and l["t1"] < line["t0"] for l in others) for it in hers)
            unsure = {l["sha"] for l in self.by["put"] if l["outcome"] == "unknown" and file_of(l) == file_of(line) and l["t0"] < line["t1"]}
            others += [l for l in self.by["get"] if l["outcome"] == "ok" and file_of(l) == file_of(line) and l["sha"] in unsure]  # Only a read gives such a save's number.
            if was_latest and any(l["version"] == line["version"] for l in others):
                line["outcome"] = "conflict"
        # Likewise a restore, if that user's own command was given that very number, for the same bytes.
        hers = lambda l: (l["user"], file_of(l), l["version"], l.get("sha"))
        for line in [l for l in saved if l["via"] == "web" and "restored" in l]:
            if any(l["via"] != "web" and hers(l) == hers(line) and l["t0"] < line["t1"] for l in saved):
                line["outcome"] = "conflict"

    def one_history(self):
        for line in self.lines:
            op, ok = line["op"], line.get("outcome") == "ok"
            if op in UPDATES and ok:
                self.learn(line, file_of(line), line["version"], sha=line.get("sha"), author=line["key"][:16])
            elif op in UPDATES and line.get("met"):
                self.learn(line, file_of(line), line["met"])
            elif op == "outcome" and ok:
                first = next(l for l in self.by["put"] + self.by["delete"] if l["n"] == line["of"])
                self.learn(line, file_of(line), line["version"], sha=first.get("sha"), request=first["request"][:16])
            elif op == "mv" and ok:
                self.learn(line, tuple(line["to"]), line["version"], deleted=False, author=line["key"][:16])
            elif op == "get" and ok:
                self.learn(line, file_of(line), line["version"], sha=line["sha"])
            elif op == "get" and line["outcome"] == "absent" and line["version"]:
                self.learn(line, file_of(line), line["version"], sha=None)
            elif op in ("ls", "ls_deleted"):
                for path, version in line["listed"]:
                    self.learn(line, (line["project"], path), version, deleted=op != "ls")
            elif op == "log":
                for version, deleted, request, author in line["logged"]:
                    self.learn(line, file_of(line), version, deleted=deleted, request=request, author=author)
            elif op == "sync":
                for name, version in line["saved"].items():
                    if name:
                        self.learn(line, (line["project"], "sync/" + name), version, sha=line["before"].get(name))

    def nothing_forged(self):
        for line in self.lines:
            if "misnumbered" in line:
                self.breach(*line["misnumbered"], line)
            if "wrong" in line and "TimeTooSkewed" not in line.get("err", ""):  # We set the gateway's clock wrong.
                self.breach("P15/P71", line["wrong"], line)
        for line in self.by["get"]:
            if line["outcome"] == "ok":
                self.counts["P15"] += 1
                moved = re.search(r"/m\d$", line["path"])
                if not any(s["t0"] < line["t1"] and s["project"] == line["project"] and (moved or s["path"] == line["path"]) for s in self.sent[line["sha"]]):
                    self.breach("P15", "bytes that nobody sent for this file", line)
                if line.get("asked") not in (None, line["version"]):
                    self.breach("P23", "another version than was asked for", line)

    def survives(self):
        if not self.audited:
            return
        read = {(file_of(l), l["version"]) for l in self.by["get"] if l["phase"] == "audit" and l["outcome"] == "ok"}
        for file, versions in self.truth.items():
            if file[1].endswith("/") or not versions:
                continue
            if file not in self.final:
                self.breach("P2-P5", f"the audit has no log of {file}", self.sights[file][0][0])
                continue
            logged = [entry[0] for entry in self.final[file]["logged"]]
            top = max(versions)
            owed = range(max(1, top - self.keeps[file[0]] + 1) if file[0] in self.keeps else 1, top + 1)
            if logged != sorted(set(logged), reverse=True):
                self.breach("P23", "a log out of order", self.final[file])
            if file[0] in self.keeps and len(logged) > self.keeps[file[0]] + 1:
                self.breach("P7", "more versions than the limit", self.final[file])
            for version in owed:
                self.counts["P2-P5"] += 1
                if version not in logged or not self.fact(file, version, "deleted") and (file, version) not in read:
                    tries = [l for l in self.by["get"] if l["phase"] == "audit" and file_of(l) == file and l["asked"] == version]
                    self.breach("P2-P5", f"{file} version {version} is lost", next((l for l, v in self.sights[file] if v == version), None), *tries[-1:])
        for line in self.by["get"] + self.by["range"]:
            if line["outcome"] == "gone":
                self.counts["P6"] += 1
                if line["project"] not in self.keeps or max(self.truth[file_of(line)]) - line["asked"] < self.keeps[line["project"]]:
                    self.breach("P6", "gone too early", line)
            elif line["outcome"] == "not yet" and line["asked"] <= self.own[line["user"], file_of(line)].at(line["t0"])[0]:
                self.breach("P16", "a version that this user had seen does not exist", line)

    def updates_once(self):
        """Each version has one cause, each cause at most one version, and each condition held."""
        claims, open_updates = defaultdict(list), defaultdict(list)
        for line in self.by["put"] + self.by["delete"]:
            told = self.settled.get(line["n"], line)
            line["fate"], line["landed"] = told["outcome"], told.get("version") if told["outcome"] == "ok" else None
            if line["via"] == "s3" and line["attempts"] > 1 and sum(s["seconds"] for s in self.by["skip"] if line["t0"] < s["t0"] < line["t1"]) > 3500:
                # A call is remembered for an hour, and more than that was skipped between its attempts.
                open_updates[file_of(line), line.get("sha"), line["key"][:16]].append({**line})
                line["fate"] = "forgotten"
            if line["outcome"] == "unknown" and is_said_unsaved(line):
                self.counts["P160"] += 1
                line["fate"] = "never"
            if line["landed"]:
                claims[file_of(line), line["landed"]].append(line)
        for (file, version), lines in claims.items():
            self.counts["P25"] += 1
            if len(lines) > 1:
                self.breach("P9", f"two updates were both given {file} version {version}", *lines)
        for line in self.by["put"] + self.by["delete"]:
            if line["fate"] == "unknown":
                open_updates[file_of(line), line.get("sha"), line["key"][:16]].append(line)
        for file, versions in self.truth.items():
            if re.search(r"/m\d$|^sync/", file[1]):
                continue
            for version in sorted(versions):
                known = versions[version]
                if (file, version) in claims or "author" not in known or not (self.fact(file, version, "deleted") or "sha" in known):
                    continue
                self.counts["P25"] += 1
                causes = open_updates[file, self.fact(file, version, "sha"), known["author"][0]]
                fitting = [l for l in causes if l.get("if_version") == version - 1] + [l for l in causes if l.get("if_version") is None] + causes
                if not fitting:
                    same = [l for l in self.sent.get(self.fact(file, version, "sha"), []) if file_of(l) == file]
                    self.breach("P25/P27/P29/P30", f"{file} version {version} has no cause: an update applied twice, or after it was refused", known["author"][1], *same[:3])
                else:
                    causes.remove(fitting[0])
                    fitting[0]["landed"] = version
            requests = Counter(self.fact(file, v, "request") for v in versions)
            if any(n > 1 for request, n in requests.items() if request):
                self.breach("P25", f"one request made two versions of {file}", self.final.get(file))
        for line in self.by["put"] + self.by["delete"]:
            file, version, wanted = file_of(line), line["landed"], line.get("if_version")
            if version and (wanted is not None or line.get("if_absent") or line.get("if_sha")):
                self.counts["P26/P72"] += 1
                was_deleted = version == 1 or self.fact(file, version - 1, "deleted")
                if wanted not in (None, version - 1) or line.get("if_absent") and was_deleted is False or line.get("if_sha") and (was_deleted or self.fact(file, version - 1, "sha") not in (None, line["if_sha"])):
                    self.breach("P26/P72", "applied though its condition did not hold", line)
            if line["fate"] == "conflict" and "restored" not in line:
                self.counts["P27"] += 1
                if wanted is None and not line.get("if_absent") and not line.get("if_sha") or line.get("met") is not None and line["met"] == wanted:
                    self.breach("P27", "a conflict with no cause", line)
                elif line.get("met") and line.get("if_absent") and self.fact(file, line["met"], "deleted"):
                    self.breach("P27", "a conflict with a file that was deleted", line)
        for line in self.by["outcome"]:
            self.counts["P29"] += 1
        for line in self.by["put"]:
            if line["fate"] in ("never", "conflict", "denied") and "restored" not in line and any(self.fact(file_of(line), v, "sha") == line["sha"] for v in self.truth[file_of(line)]):
                self.breach("P27/P29/P74", f"it was said to be '{line['fate']}', and applied", line, self.settled.get(line["n"]))

    def index(self):
        self.seen = defaultdict(lambda: Before([]), {file: Before((l["t1"], v, l) for l, v in sights) for file, sights in self.sights.items()})
        own = defaultdict(list)
        for file, sights in self.sights.items():
            for line, version in sights:
                if not line.get("killed") and line.get("exit", 0) in (0, 3, 4):
                    own[line["user"], file].append((line["t1"], version, line))
        self.own = defaultdict(lambda: Before([]), {key: Before(events) for key, events in own.items()})

    def order_of_reads(self):
        # Files that one ring holds in the end were always in one ring. Whoever has seen a version there has also
        # seen all that was saved in that ring before that version's update was sent.
        ring_of = {file_of(l): l["cert"]["ring"] for l in self.by["put"] if l.get("last") and l.get("cert")}
        sent_at = {(file_of(l), l["landed"]): l["t0"] for l in self.by["put"] + self.by["delete"] if l["landed"] and l["fate"] == "ok"}
        horizon = defaultdict(list)
        for file, sights in self.sights.items():
            for line, version in sights:
                if file in ring_of and (file, version) in sent_at and not line.get("killed") and line.get("exit", 0) in (0, 3, 4):
                    horizon[line["user"], ring_of[file]].append((line["t1"], sent_at[file, version], line))
        # Her own fresh read or update, if it was answered, has shown her all that was saved there before it began.
        for line in self.by["get"] + self.by["put"] + self.by["delete"]:
            is_fresh = line["op"] != "get" or line["stale"] is None and not line.get("asked") and "job_began" not in line
            if is_fresh and line["outcome"] in ("ok", "absent", "conflict") and file_of(line) in ring_of:
                horizon[line["user"], ring_of[file_of(line)]].append((line["t1"], line["t0"], line))
        horizon = defaultdict(lambda: Before([]), {key: Before(events) for key, events in horizon.items()})

        wrong = [l for l in self.by["fault"] if l["kind"] == "desk clock"]
        clock_error = lambda line: sum(abs(l["shift"]) for l in wrong if l["t0"] < line["t1"] and line["t0"] < l["t1"] and l["servers"] == [line["site"] + "-desk"])

        def judge(line, file, version, is_update=False):
            """`version` is None for "no such file" with no number."""
            t0, stale = line["t0"], None if is_update else line["stale"]
            floors = [("P10" if is_update else "P19", self.seen[file].at(t0))] if stale is None else [("P20", self.seen[file].at(t0 - stale - 3.5 - clock_error(line)))]
            if "job_began" in line and not is_update:
                floors = [("P110", self.seen[file].at(line["job_began"]))]
            floors.append(("P16-P18", self.own[line["user"], file].at(t0)))
            if file in ring_of:
                floors.append(("P17", self.seen[file].at(horizon[line["user"], ring_of[file]].at(t0)[0])))
            for promise, (floor, witness) in floors:
                self.counts[promise] += 1
                if version is None:
                    top = max(self.truth[file], default=0)
                    may_be_absent = lambda v: self.fact(file, v, "deleted") is not False and sent_at.get((file, v), 0) < line["t1"]
                    fine = floor == 0 or any(may_be_absent(v) for v in range(floor, top + 1 + (not self.audited)))
                else:
                    fine = version >= floor
                if not fine:
                    return self.breach(promise, f"{file}: {'absent' if version is None else version} after {floor}", witness, line)

        in_project = defaultdict(list)
        for file in list(self.sights):
            in_project[file[0]].append(file)
        for line in self.lines:
            op, outcome = line["op"], line.get("outcome")
            if op in UPDATES and outcome == "ok":
                judge(line, file_of(line), line["version"] - 1, True)
            elif op in UPDATES and outcome == "conflict" and line.get("met") is not None:
                judge(line, file_of(line), line["met"], True)
            elif op == "delete" and outcome == "absent":
                judge(line, file_of(line), None, True)
            elif op == "get" and not line.get("asked") and outcome in ("ok", "absent"):
                judge(line, file_of(line), line["version"] if line["version"] or line["via"] == "keel" else None)
            elif op == "log" and outcome == "ok":
                judge(line, file_of(line), line["logged"][0][0] if line["logged"] else 0)
            elif op == "ls" and outcome == "ok":
                listed = dict(line["listed"])
                if len(listed) != len(line["listed"]):
                    self.breach("P22", "a name is listed twice", line)
                for file in in_project[line["project"]]:
                    if not file[1].endswith("/"):
                        judge(line, file, listed.get(file[1]))

    def moves(self):
        if not self.audited:
            return
        slots = [file for file in self.truth if re.search(r"/m\d$", file[1])]
        made = defaultdict(list)
        for file in slots:
            for version in self.truth[file]:
                made[self.fact(file, version, "request")].append((file, version))
        removed = {(file_of(l), l["landed"]) for l in self.by["delete"] if l["landed"]}
        may_remove = {file_of(l) for l in self.by["delete"] if l["fate"] == "unknown"}
        for project in {file[0] for file in slots}:
            mine = [file for file in slots if file[0] == project]
            live = {self.fact(f, max(self.truth[f]), "sha") for f in mine}
            gone = {self.fact(f, v - 1, "sha") for f in mine for v in self.truth[f] if (f, v) in removed or f in may_remove and self.fact(f, v, "deleted")}
            for line in self.by["put"]:
                if file_of(line) in mine and line["outcome"] == "ok":
                    self.counts["P58"] += 1
                    if line["sha"] not in live | gone:
                        self.breach("P58", "moves have lost this content: it is under no name", line)
        for file in slots:
            for version in self.truth[file]:
                self.counts["P59"] += 1
                if version > 1 and self.fact(file, version, "deleted") is False and self.fact(file, version - 1, "deleted") is False:
                    self.breach("P59", f"mv --if-absent replaced {file} version {version - 1}", self.final[file])
        for line in self.by["mv"]:
            if line["outcome"] == "ok" and line["atomic"]:
                pair = made[self.fact(tuple(line["to"]), line["version"], "request")]
                source = [version for file, version in pair if file == file_of(line)]
                if len(pair) != 2 or not source or self.fact(file_of(line), source[0] - 1, "sha") != self.fact(tuple(line["to"]), line["version"], "sha"):
                    self.breach("P57", "an atomic move is not one request that deletes what it saves", line)
                    continue
                for listing in self.by["ls"]:
                    listed = dict(listing["listed"]) if listing["project"] == line["project"] and listing["t1"] > line["t0"] and listing["t0"] < line["t1"] + 5 else {}
                    self.counts["P57"] += bool(listed)
                    if listed.get(line["path"]) == source[0] - 1 and listed.get(line["to"][1]) == line["version"] and not self.split_near(line):
                        self.breach("P57", "a listing has both names", line, listing)

    def split_near(self, line):
        """A project that has split is ordered ring by ring, so a later split may part the two names."""
        return any(l["words"][0] in ("split", "balance") and l["t1"] > line["t0"] - 200 * (l["words"][0] == "balance") and l["t0"] < line["t1"] + 5 for l in self.by["order"])

    def syncs(self):
        if not self.audited:
            return
        held = defaultdict(set)
        for line in self.by["sync"]:
            for name in {*line["before"], *line["after"]}:
                file, before, after = (line["project"], "sync/" + name), line["before"].get(name), line["after"].get(name)
                shas = {self.fact(file, v, "sha") for v in self.truth[file]}
                self.counts["P62"] += 1
                if before and after != before and before not in shas:
                    self.breach("P62", f"sync replaced the local {name}, which Keel never had", line)
                if after and after != before and after not in shas:
                    self.breach("P15", f"sync wrote a {name} that Keel never had", line)
                version = line["saved"].get(name)
                if version and version > 1 and not self.fact(file, version - 1, "deleted") and self.fact(file, version - 1, "sha") not in held[line["user"], name] | {before}:
                    self.breach("P62", f"sync replaced version {version - 1} of {name}, which this folder never had", line)
                if line["exit"] == 0 and before and line["up"] and before not in shas:
                    self.breach("P63", f"sync succeeded, and Keel never had its {name}", line)
                held[line["user"], name] |= {before, after} - {None}
                if before and not after and not line["delete"]:
                    self.breach("P64", f"sync removed the local {name}, with no --delete", line)
        # A sync that was killed, or that deletes, does not say what it replaced. The audit's logs do.
        users = {line["key"][:16]: line["user"] for line in self.by["sync"]}
        for file in [file for file in self.truth if re.match("sync/.", file[1])]:
            for version in self.truth[file]:
                self.counts["P64"] += 1
                if (old := self.fact(file, version - 1, "sha")) and old not in held[users.get(self.fact(file, version, "author")), file[1][5:]]:
                    self.breach("P62/P64", f"a sync replaced or deleted {file} version {version - 1}, which its folder never had", self.final.get(file))

    def quotas(self):
        """A save is refused if it cannot fit, and only then. An update that is unknown may count either way."""
        quota, saves, frees = self.by["projects"][0]["quota"], self.by["capped"], self.by["free"]
        for line in saves:
            self.counts["P50"] += 1
            least = sum(l["size"] for l in saves if l["outcome"] == "ok" and l["t1"] <= line["t1"]) - sum(l["size"] for l in frees if l["t0"] < line["t1"])
            most = sum(l["size"] for l in saves if l["outcome"] != "denied" and l["size"] <= quota and l["t0"] < line["t1"]) - sum(l["size"] for l in frees if l["outcome"] == "ok" and l["t1"] < line["t0"])
            if line["outcome"] == "ok" and least > quota:
                self.breach("P50", f"the project holds {least} bytes, over its quota", line)
            elif line["outcome"] == "denied" and most + line["size"] <= quota - 100:  # A split may round a byte away.
                self.breach("P27/P50", f"refused, though the project holds at most {most} bytes", line)
        for line in frees:
            if line["outcome"] == "denied":
                self.breach("P50", "a full project cannot delete or erase", line)

    def ages(self):
        """A version is kept for its time after it was replaced, and at most an eighth more. Clocks may differ by 3 s.
        For the upper bound, an age leaves out the times in which the ring may not have run."""
        saves, faults = [l for l in self.by["age_put"] if l["outcome"] == "ok"], self.outages()
        for line in self.by["age_get"]:
            keep, skipped = self.by["projects"][0]["keep_for"], lambda t: t + sum(s["seconds"] for s in self.by["skip"] if s["t0"] < t)
            mine = next(l for l in saves if l["version"] == line["asked"])
            earliest = next((l["t0"] for l in self.by["age_put"] if l["t0"] > mine["t0"] and l["outcome"] == "ok" or l["outcome"] != "ok" and l["t1"] > mine["t0"] - 120), INF)
            latest = next((l["t1"] for l in saves if l["version"] > line["asked"]), INF)
            self.counts["P6/P7 by age"] += 1
            if line["outcome"] == "gone" and skipped(line["t1"]) - skipped(earliest) < keep - 3:
                self.breach("P6", "gone before its time", mine, line)
            elif line["outcome"] == "ok" and line["t0"] - latest - sum(max(0, min(b, line["t0"]) - max(a, latest)) for a, b in faults) > keep * 9 / 8 + 3:
                self.breach("P7", f"served {line['t0'] - latest:.1f} s after it was replaced", mine, line)

    def presigned(self):
        """A gateway dates a URL by its own clock. If that is over 15 minutes behind, the URL is from the future, and
        would last for more than seven days. Then it must be refused, and only then may it be refused for its date.
        A URL that lapsed 2 s ago has not lapsed by a clock that is further behind than that."""
        a_little_back = [l for l in self.by["fault"] if l["kind"] == "desk clock" and -900 <= l["shift"] < 0]
        set_back = [l for l in self.by["fault"] if l["kind"] == "desk clock" and l["shift"] < -900]
        for line in [l for l in self.by["put"] if "presigned" in l]:
            self.counts["P77"] += 1
            skipped = any(line["t0"] - 4 < s["t0"] < line["t1"] for s in self.by["skip"])
            meets = lambda l: l["servers"] == [line["site"] + "-desk"] and l["t0"] < line["t1"] and line["t0"] < l["t1"]
            behind = list(filter(meets, set_back))
            # If the clock was set back after the request began, the URL had lapsed for that much longer.
            hides_the_lapse = lambda l: meets(l) and l["shift"] < -2 - max(0, l["t0"] - line["t0"])
            if line["presigned"] == "lapsed" and any(map(hides_the_lapse, a_little_back)) and not behind:
                continue
            if behind and line["status"] == 403 and "RequestTimeTooSkewed" in line["err"]:
                continue
            # A fault's record begins a moment before the clock is set, and ends a moment after it is right again.
            if line["outcome"] == "ok" and any(l["t0"] + 1 < line["t0"] and line["t1"] < l["t1"] - 1 for l in behind) and not skipped:
                self.breach("P77", "a presigned URL from the gateway's future was accepted", line)
            elif line["outcome"] == ("denied" if line["presigned"] == "sound" else "ok") and not skipped:
                self.breach("P77", f"a presigned URL ({line['presigned']}) got {line['status']}", line)

    def long_listings(self):
        if any(not l["atomic"] for l in self.by["swing"]):
            return  # The policy has split the folder.
        for line in self.by["long_ls"]:
            if line["outcome"] == "ok":
                self.counts["P22/P57"] += 1
                if len(line["ends"]) != 1 or line["others"] != self.by["projects"][0]["wide"]:
                    self.breach("P22/P57", "a long listing shows half of a move, or lacks files", line)

    def web_site(self):
        for line in self.lines:
            if line.get("via") == "web":
                self.counts["P78"] += 1
                if line["status"] not in ([403] if "intruder" in line else [200, 303, 409, 503, None]):
                    self.breach("P78", f"the site answered {line['status']}", line)
                if line.get("inert") is False:
                    self.breach("P78", "stored bytes were served in a way that lets a script run", line)

    def folders(self):
        """The bulk copies: one content for each number, each content once, and no read behind what was saved before it."""
        content, numbers, sights, sent = {}, defaultdict(set), defaultdict(list), set()
        for line in self.by["copy_in"] + self.by["copy_out"]:
            sent |= {(line["path"], name, sha) for name, sha in line.get("sent", {}).items()}
            if line["op"] == "copy_in" and line["exit"] == 0 and len(line["saved"]) != len(line["sent"]):
                self.breach("P63", "cp -r succeeded, and did not save every file", line)
            for name, (version, sha) in (line.get("got") or {n: (v, line["sent"][n]) for n, v in line.get("saved", {}).items()}).items():
                file = line["path"], name
                self.counts["P9"] += 1
                numbers[file, sha].add(version)
                sights[file].append((line["t1"], version, line))
                if content.setdefault((file, version), sha) != sha or len(numbers[file, sha]) > 1 or (*file, sha) not in sent:
                    self.breach("P9", f"{file} version {version} has two contents, was saved twice, or was never sent", line)
        for file, events in sights.items():
            everyone = Before(events)
            own = {user: Before(e for e in events if e[2]["user"] == user) for user in {e[2]["user"] for e in events}}
            for line in self.by["copy_in"] + self.by["copy_out"]:
                if line["path"] == file[0]:
                    floor, witness = (everyone if line["stale"] is None else own.get(line["user"], Before([]))).at(line["t0"])
                    version = line["saved"].get(file[1], INF) - 1 if line["op"] == "copy_in" else line["got"].get(file[1], [0 if line["exit"] == 0 else INF])[0]
                    self.counts["P19"] += 1
                    if version < floor:
                        self.breach("P2-P5" if line["phase"] == "audit" else "P19", f"bulk {file}: {version} after {floor}", witness, line)
        for folder in {line["path"] for line in self.by["copy_in"] if line["saved"]} if self.audited else []:
            if not any(l["phase"] == "audit" and l["path"] == folder and l["exit"] == 0 for l in self.by["copy_out"]):
                self.breach("P2-P5", f"the audit cannot copy bulk/{folder}", self.by["copy_out"][-1])

    def rights_and_codes(self):
        unsure = any(l["outcome"] != "ok" for l in self.by["right"])
        for line in self.lines:
            if "has_right" in line:
                self.counts["P43-P45"] += 1
                if not line["has_right"] and line["outcome"] in ("ok", "absent") or line["has_right"] and line["exit"] == 6:
                    self.breach("P43-P45", "a right was not as the owner had last set it" + " (some share timed out)" * unsure, line)
            if line.get("via") == "keel":
                self.counts["P69"] += 1
                if line["exit"] is None and not line["killed"]:
                    self.breach("P70", "the command hung", line)
                elif line["exit"] not in (0, 3, 4, 5, None) and not (line["exit"] == 6 and ("has_right" in line or line["op"] == "capped")):
                    self.breach("P69", f"exit code {line['exit']}", line)
                elif line["exit"] == 3 and line["op"] in ("put", "right", "certificate") and "restored" not in line:
                    self.breach("P69", "a false 'not found'", line)
                if line["op"] == "certificate":
                    self.counts["P68"] += 1
                    if line["exit"] or line["check"] or line.get("verifier", [0])[0]:
                        self.breach("P68", "a certificate cannot be exported or checked", line)
            if cert := line.get("cert"):
                self.counts["P1"] += 1
                if len(set(cert["signers"])) < (3 if self.by["run"][0]["scenario"] in ("disaster", "mixed") else 2 * self.projects[line["project"]][0] + 1):
                    self.breach("P1", "too few sites signed", line)

    def outages(self) -> list[tuple[float, float]]:
        """The times in which a ring may have had no quorum."""
        ends = [(l["t1"], l["t1"]) for l in self.by["calm"] if l["ok"]] + [(l["t0"], l["t1"]) for l in self.by["owed_again"]]
        starts = [l["t0"] for l in self.by["beyond_f"] + self.by["audit_begins"]] + [l["t0"] for l in self.by["fault_begins"] if l["kind"] == "destroy"]
        return [(t, min((end for noted, end in ends if noted > t), default=INF)) for t in starts]

    def progress(self):
        """From a calm until the next time beyond f, every request is owed an answer."""
        excused = self.outages()
        gateways = [(l["t0"], l["t1"] + 1) for l in self.by["fault"] if l["kind"] == "gateway"]
        for line in self.lines:
            if "via" in line and not line.get("impatient") and not line.get("killed") and line["op"] != "outcome":
                if not any(line["t0"] < b and line["t1"] > a for a, b in excused + gateways * (line["via"] == "s3")):
                    self.counts["P24/P31-P33"] += 1
                    if line.get("outcome") in ("unknown", "failed") and line.get("exit") != 6:
                        self.breach("P24/P31-P33", f"no answer to a {line['op']} while at most f were faulty", line)
        for line in self.by["calm"]:
            self.counts["P34-P36"] += 1
            if not line["ok"]:
                self.breach("P34-P36", f"the cluster did not come back by itself ({line['why']}): {line['left'][:6]}")
        for line in self.by["stranded_joiner"][-1:]:
            self.breach("P80", f"{line['server']} waits for good to join: {line['troubles']}")
        for line in self.by["repeated"]:
            self.counts["P83/P86/P87"] += 1
            if not line["ok"]:
                self.breach("P83/P86/P87", f"{line['words']} fails however often it is run", [l for l in self.by["order"] if l["t1"] < line["t0"]][-1])

    def operators(self):
        guilty = {name for l in self.by["fault"] + self.by["fault_begins"] if l["kind"] in ("lie", "old", "corrupt") for name in l["servers"]}
        stolen = [l["ring"] for l in self.by["stolen"]]
        for line in self.by["status"]:
            for ring in [ring for ring in line["status"].get("rings", []) if ring["ring"] not in stolen]:
                self.counts["P14"] += 1
                sites = [name.rpartition("-")[0] for name in ring["members"] if "-" in name]
                if len(set(sites)) != len(sites) or len(ring["members"]) != 3 * ring["faults"] + 1:
                    self.breach("P14", f"ring {ring['ring']} has the members {ring['members']}")
                self.counts["P81"] += 1
                if framed := set(ring["proven_liars"]) - guilty:
                    self.breach("P81", f"{framed} never lied, and is proved a liar in ring {ring['ring']} (line {line['n']})")
        for line in self.by["turn"]:
            self.counts["P522"] += 1
            if line["exits"].count(0) > 1 or not {0, 5, 8}.issuperset(line["exits"]):
                self.breach("P522", "two operators were told yes at once, or one was neither told yes nor no", line)
        for line in self.by["order"]:
            words = line["words"]
            if words[:2] == ["split", "--at"] and line["exit"] == 0:
                self.counts["P82"] += 1
                if not re.search("begins at \\S+" + re.escape(words[2][words[2].index("/") :]) + r"\.$", line["out"], re.M):
                    self.breach("P82", "split --at succeeded, and cut elsewhere", line)
            self.counts["P69"] += 1
            if line["exit"] in (1, 7) and not any(reason in line["err"] for reason in OWN_CHECKS):
                self.breach("P69", f"an order exited with {line['exit']}", line)
            if line["exit"] == 101 or "panicked" in line["err"]:
                self.breach("P40", "the operator's command panicked", line)
        for line in {l["server"]: l for l in reversed(self.by["died"]) if not l["excused"]}.values():
            if not line["excused"]:
                self.breach("P40", f"{line['server']} ended by itself with {line['code']}: {line['log'][-500:]}")
        for name, text in self.logs.items():
            self.counts["P40"] += 1
            for found in set(re.findall(r"panicked at .*\n.*", text)):
                self.breach("P40", f"{name}: {found}")
        # No promise forbids these lines, but each is a sign of a bug unless we caused it.
        damaged = {l["server"] for l in self.by["damage"] + self.by["limited"]} | {name for l in self.by["fault_begins"] if l["kind"] in ("eio", "syncfail", "old") for name in l["servers"]}
        spare = "lisbon-p4" if stolen else "lisbon-p2"
        ids = sorted(name[:-4] for name in self.logs if not name.startswith("gateway") and name != spare + ".log") + [spare]
        for name, text in self.logs.items():
            for line in text.splitlines():
                accused = re.search(r"sent something invalid.* server=(\d+)", line)
                if re.search("damaged|rolled back|ERROR", line) and name[:-4] not in damaged and "os error 28" not in line and "code: 28" not in line or accused and ids[int(accused[1])] not in guilty:
                    self.breach("suspect", f"{name}: {line}")

    def disks(self):
        """After the last power cut, every member of a file's ring has every version, and no server has private text."""
        if not self.by["disk"]:
            return
        disks = {l["server"]: l for l in self.by["disk"]}
        status = [l for l in self.by["status"] if l["t1"] < self.by["audit_begins"][0]["t0"]][-1]["status"]
        members = {ring["ring"]: ring["members"] for ring in status["rings"]}
        ring_of = {file_of(l): l["cert"]["ring"] for l in self.by["put"] if l.get("last") and l.get("cert")}
        damaged = {l["server"] for l in self.by["damage"]}
        for name, disk in disks.items():
            self.counts["P51"] += 1
            if disk["secrets"]:
                self.breach("P51", f"{name} has private text on its disk")
            if "-s" in name:
                self.counts["P41"] += 1
                if disk["peak_kb"] > 256 * 1024:
                    self.breach("P41", f"{name} took {disk['peak_kb']} KiB")
        lacking = defaultdict(list)
        for line in self.by["put"]:
            if line["landed"] and line["project"] not in ("secret", *self.keeps) and file_of(line) in ring_of:
                blocks = range(len(range(0, line["size"] - 28, 16384)))
                for name in members.get(ring_of[file_of(line)], []):
                    self.counts["P35/P84"] += 1
                    has = set(disks[name]["marks"].get(line["tag"], []))
                    # A chunk's end may cut one mark in two.
                    if (not has or any(n not in has and n + 1 not in has for n in blocks[:-1])) and name not in damaged:
                        lacking[name].append(line)
        tags = {line["sent"][name]: tag for line in self.by["copy_in"] for name, tag in line.get("tags", {}).items()}
        for where in self.by["ring_of"]:
            for line in self.by["copy_out"]:
                if line["phase"] == "audit" and line["path"] == where["folder"]:
                    for name in set.intersection(*[set(members.get(ring, [])) for ring in where["rings"]]) - damaged:
                        self.counts["P35/P84"] += len(line["got"])
                        lacking[name] += [line for _, sha in line["got"].values() if tags[sha] not in disks[name]["marks"]]
        for name, lines in [item for item in lacking.items() if item[1]]:
            self.breach("P35/P84", f"{name} is a member, and lacks the bytes of {len(lines)} versions", *lines[:2])

    def crowds(self):
        """Of crowded.py. The lab's load exits with 1 at a wrong answer, and only counts those that never came."""
        for line in self.by["heavy"]:
            self.counts["P15"] += 1
            if line["code"]:
                self.breach("P15", "the heavy user got a wrong answer", line)
        for line in self.by["recount"]:
            if line["files"] != line["saved_files"]:
                self.breach("P2-P5", "the large project has lost or gained files", line)
        for filled in self.by["filled"]:
            for line in [l for l in self.by["disk"] if "-p" in l["server"]]:
                self.counts["P170"] += 1
                if line["peak_kb"] * 1024 > 1.1 * filled["memory_bytes"]:
                    self.breach("P170", f"{line['server']} took {line['peak_kb']} KiB", filled)

    def judge(self):
        for rule in (self.crowds, self.second_clicks, self.one_history, self.index, self.nothing_forged, self.updates_once, self.survives, self.order_of_reads, self.moves, self.syncs, self.folders, self.quotas, self.ages, self.presigned, self.long_listings, self.web_site, self.rights_and_codes, self.progress, self.operators, self.disks):
            rule()
        for line in self.by["recorder_error"]:
            self.breach("recorder", line["error"])
        return self.breaches


def read(folder):
    lines = counted([json.loads(line) for line in open(folder / "record.jsonl") if line.endswith("\n")])
    return lines, {path.name: path.read_text(errors="replace") for path in (folder / "logs").glob("*.log")}


def brief(line, t0):
    hidden = {"key", "site", "phase", "tag", "listed", "marks", "t0", "t1", "cert", "logged", "sent", "saved", "got", "tags"}
    shown = {k: v for k, v in line.items() if k not in hidden and (v is not None and v is not False or k == "has_right")}
    return f"{line['t0'] - t0:.2f}-{line['t1'] - t0:.2f} s {json.dumps(shown)}"[:1100]


def main(history_in=lambda folder: History(*read(folder))):
    failed = False
    for folder in map(Path, sys.argv[1:]):
        history = history_in(folder)
        breaches, by, t0 = history.judge(), history.by, history.lines[0]["t0"]
        summary = dict(operations=sum("via" in l for l in history.lines), saved=sum(bool(l["landed"]) for l in by["put"] + by["delete"]) + sum(len(l["saved"]) for l in by["copy_in"]), audited=history.audited, seconds=round(history.lines[-1]["t1"] - t0))
        summary.update(faults=Counter(l["kind"] for l in by["fault"] + [l for l in by["fault_begins"] if l["kind"] == "destroy"]), orders=Counter(l["words"][0] for l in by["order"]), longest_calm=round(max((l["t1"] - l["t0"] for l in by["calm"]), default=0)))
        (folder / "verdict.json").write_text(json.dumps({**summary, "run": by["run"][0], "checked": history.counts, "breaches": Counter(b[0] for b in breaches)}))
        print(f"{folder}: {'BROKEN' if breaches else 'held' if history.audited else 'UNFINISHED'} {json.dumps(summary)}")
        for promise, count in Counter(b[0] for b in breaches).items():
            for _, text, lines in [b for b in breaches if b[0] == promise][:3]:
                print(f"  {promise} (of {count}): {text[:1500]}", *[f"\n      {brief(line, t0)}" for line in lines])
        failed |= bool(breaches) or not history.audited
    sys.exit(failed)


if __name__ == "__main__":
    main()
