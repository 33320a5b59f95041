#!/usr/bin/env python3
"""Can the checker fail? Doctors one line of a record that passed, in each of these ways, at up to three places. `selftest.py RUN_FOLDER`"""

import json, random, sys
from pathlib import Path

from check import History, file_of, read

lines, logs = read(Path(sys.argv[1]))
TEXT = json.dumps(lines)
true = History(json.loads(TEXT), logs)
KNOWN = {(promise, text) for promise, text, _ in true.judge()}
ok = lambda l, op: l["op"] == op and l.get("outcome") == "ok"
plain = lambda l: l.get("project") == "alpha" and l["path"].endswith("/r")
older = lambda l: next((v for v in range(l["version"] - 1, 0, -1) if true.fact(file_of(l), v, "sha")), None)
at_floor = lambda l, floors, back=0: floors.at(l["t0"] - back)[0] == l["version"] and older(l)
on_time = lambda l: not any(f["kind"] == "desk clock" and f["t0"] < l["t1"] + 10 and l["t0"] < f["t1"] and f["servers"] == [l["site"] + "-desk"] for f in true.by["fault"])
sound = lambda l: ok(l, "put") and l.get("presigned") == "sound" and on_time(l)
refuse = lambda l, code="RequestTimeTooSkewed": l.update(outcome="denied", status=403, err=code)


def set_back(l, all, **other):
    all.append({"op": "fault", "kind": "desk clock", "servers": [l["site"] + "-desk"], "shift": -90_000, "t0": l["t0"] - 2, "t1": l["t1"] + 2, **other})


def go_back(l, all):
    l.update(version=older(l), sha=true.fact(file_of(l), older(l), "sha"))


def go_back_after_a_miss(l, all):
    """Her only sight of the ring was a fresh read of a file that never existed."""
    l["user"] = "newcomer"
    ring = next(p["cert"] for p in true.by["put"] if p.get("last") and file_of(p) == file_of(l))
    all.append({**l, "path": "none", "stale": None, "outcome": "absent", "version": 0, "t0": l["t0"] - 0.002, "t1": l["t0"] - 0.001})
    all.append({**l, "op": "put", "path": "none", "outcome": "unknown", "last": True, "cert": ring})
    go_back(l, all)


def click_delete(l, all, **other):
    all.append({**l, "op": "delete", "via": "web", "status": 303, "sha": None, "if_version": l["version"] - 1, "t0": l["t1"] + 0.001, "t1": l["t1"] + 0.002, **other})


def click_restore(l, all, **other):
    click_delete(l, all, **{"op": "put", "sha": l["sha"], "restored": 1, **other})


def apply_again(l, all):
    log = next(x for x in all if x["op"] == "log" and x["phase"] == "audit" and file_of(x) == file_of(l))
    log["logged"].insert(0, [top := log["logged"][0][0] + 1, False, "another request", l["key"][:16]])
    all.append({**log, "op": "get", "asked": top, "version": top, "sha": l["sha"]})


def hide(l, all):
    l["listed"] = [it for it in l["listed"] if "/u" not in it[0]]


DOCTORS = [
    ("a version is missing from the audit", "P2-P5", lambda l: ok(l, "log") and l["phase"] == "audit" and plain(l) and len(l["logged"]) > 2, lambda l, _: l["logged"].pop(1)),
    ("the last save is lost", "P2-P5", lambda l: ok(l, "log") and l["phase"] == "audit" and plain(l), lambda l, _: l["logged"].pop(0)),
    ("the audit cannot get the bytes", "P2-P5", lambda l: ok(l, "get") and l["phase"] == "audit" and plain(l), lambda l, _: l.update(outcome="failed")),
    ("a version is gone early", "P6", lambda l: ok(l, "get") and plain(l) and l.get("asked"), lambda l, _: l.update(outcome="gone")),
    ("two contents under one number", "P9", lambda l: ok(l, "get") and plain(l) and older(l), lambda l, _: l.update(sha=true.fact(file_of(l), older(l), "sha") + "x")),
    ("two saves get one number", "P9", lambda l: ok(l, "put") and plain(l) and l["version"] > 1, lambda l, _: l.update(version=l["version"] - 1)),
    ("forged bytes", "P15", lambda l: ok(l, "get"), lambda l, _: l.update(sha="forged")),
    ("a read goes backward", "P16-P18", lambda l: ok(l, "get") and plain(l) and l["stale"] == 3600 and not l.get("asked") and at_floor(l, true.own[l["user"], file_of(l)]), go_back),
    ("a read is behind her own fresh one", "P17", lambda l: ok(l, "get") and plain(l) and l["stale"] == 3600 and not l.get("asked") and at_floor(l, true.seen[file_of(l)], 0.002), go_back_after_a_miss),
    ("a fresh read misses a save", "P19", lambda l: ok(l, "get") and plain(l) and l["stale"] is None and not l.get("asked") and at_floor(l, true.seen[file_of(l)]), go_back),
    ("a plain read is too stale", "P20", lambda l: ok(l, "get") and plain(l) and l["stale"] == 2 and not l.get("asked") and at_floor(l, true.seen[file_of(l)], 5.5), go_back),
    ("a listing hides files", "P19", lambda l: ok(l, "ls") and l["stale"] is None and sum("/u" in path for path, _ in l["listed"]) > 4, hide),
    ("an update applies twice", "P25", lambda l: ok(l, "put") and plain(l) and len(true.sent[l["sha"]]) == 1, apply_again),
    ("a condition is ignored", "P26", lambda l: ok(l, "put") and l.get("if_version"), lambda l, _: l.update(if_version=l["if_version"] - 1)),
    ("If-Match is ignored", "P26", lambda l: ok(l, "put") and l.get("if_sha"), lambda l, _: l.update(if_sha="other")),
    ("a conflict applies", "P27", lambda l: ok(l, "put") and plain(l) and l.get("if_version"), lambda l, _: l.update(outcome="conflict")),
    ("`outcome` denies a save", "P29", lambda l: ok(l, "outcome") and plain(l), lambda l, _: l.update(outcome="never")),
    ("a save gets no answer within f", "P31", lambda l: ok(l, "put") and l.get("last"), lambda l, _: l.update(outcome="unknown", exit=5)),
    ("a member never catches up", "P34", lambda l: l["op"] == "calm", lambda l, _: l.update(ok=False)),
    ("a member lacks content", "P84", lambda l: l["op"] == "disk" and any(l["server"] in r["members"] and r["ring"] == next(p["cert"]["ring"] for p in true.by["put"] if p.get("last") and plain(p)) for r in true.by["status"][-1]["status"]["rings"]) and not any(d["server"] == l["server"] for d in true.by["damage"]), lambda l, _: l["marks"].clear()),
    ("a save with no right", "P43", lambda l: l["op"] == "put" and l.get("has_right") and ok(l, "put"), lambda l, _: l.update(has_right=False)),
    ("private text on a disk", "P51", lambda l: l["op"] == "disk", lambda l, _: l.update(secrets=1)),
    ("an atomic move keeps its source", "P57", lambda l: ok(l, "mv") and l["atomic"], lambda l, _: l.update(path="no/m1")),
    ("sync destroys a local edit", "P62", lambda l: l["op"] == "sync" and l["n"] > len(lines) // 3 and l["before"], lambda l, _: l["before"].update({name: "never saved" for name in l["before"]})),
    ("a false exit code", "P69", lambda l: l["op"] == "get" and l["via"] == "keel", lambda l, _: l.update(exit=7)),
    ("too few signers", "P1", lambda l: l.get("cert"), lambda l, _: l["cert"].update(signers=l["cert"]["signers"][:2])),
    ("a first sync destroys a local file", "P62", lambda l: l["op"] == "sync" and l["n"] == true.by["sync"][0]["n"], lambda l, _: l["before"].update({"a.txt": "never saved"})),
    ("sync deletes unasked", "P64", lambda l: l["op"] == "sync" and l["before"] and not l["delete"], lambda l, _: l["after"].clear()),
    ("sync deletes what it never had", "P62/P64", lambda l: ok(l, "log") and l["phase"] == "audit" and l["path"].startswith("sync/") and l["logged"] and not l["logged"][0][1], lambda l, _: l["logged"].insert(0, [l["logged"][0][0] + 1, True, "a request", "someone else"])),
    ("a quota is passed", "P50", lambda l: l["op"] == "capped" and l["outcome"] == "denied" and l["n"] < min((x["n"] for x in true.by["capped"] if x["outcome"] == "unknown"), default=len(lines)), lambda l, _: l.update(outcome="ok")),
    ("a save that fits is refused", "P27/P50", lambda l: ok(l, "capped") and l["n"] <= true.by["capped"][2]["n"], lambda l, _: l.update(outcome="denied")),
    ("a full project cannot erase", "P50", lambda l: ok(l, "free"), lambda l, _: l.update(outcome="denied")),
    ("a long listing has both names", "P22/P57", lambda l: ok(l, "long_ls"), lambda l, _: l.update(ends=["f/a", "f/z"])),
    ("a long listing has neither name", "P22/P57", lambda l: ok(l, "long_ls"), lambda l, _: l.update(ends=[])),
    ("the site saves with no session", "P78", lambda l: "intruder" in l, lambda l, _: l.update(status=200)),
    ("the site lets a script run", "P78", lambda l: l.get("inert"), lambda l, _: l.update(inert=False)),
    ("the site saves over a colleague", "P26", lambda l: ok(l, "put") and l["via"] == "web" and l["if_version"], lambda l, _: l.update(if_version=l["if_version"] - 1)),
    ("the site confirms a colleague's delete", "P9", lambda l: ok(l, "delete") and plain(l), lambda l, all: click_delete(l, all, user="other")),
    ("the site takes her save for a delete", "P9", lambda l: ok(l, "put") and l.get("last") and plain(l), click_delete),
    ("the site confirms her delete of long ago", "P9", lambda l: ok(l, "delete") and plain(l), lambda l, all: click_delete(l, all, t0=lines[-1]["t1"], t1=lines[-1]["t1"])),
    ("the site confirms a colleague's restore", "P9", lambda l: ok(l, "put") and l.get("last") and plain(l), lambda l, all: click_restore(l, all, user="other")),
    ("the site takes other bytes for her restore", "P9", lambda l: ok(l, "put") and l.get("last") and plain(l), lambda l, all: click_restore(l, all, sha="other")),
    ("an order blames this machine", "P69", lambda l: l["op"] == "order" and l["exit"] == 0, lambda l, _: l.update(exit=1)),
    ("an order is never carried out", "P83", lambda l: l["op"] == "order", lambda l, all: all.append({"op": "repeated", "words": l["words"], "ok": False, "t0": l["t1"] + 1, "t1": l["t1"] + 1})),
    ("no answer after a burst", "P31", lambda l: ok(l, "put") and l.get("last"), lambda l, all: (l.update(outcome="unknown", exit=5), all.extend({"op": op, "t0": l["t0"] - back, "t1": l["t0"] - back} for op, back in (("beyond_f", 0.2), ("owed_again", 0.1))))),
    ("a server ends by itself", "P40", lambda l: l["op"] == "calm", lambda l, all: all.append({**l, "op": "died", "server": "full-p1", "code": 1, "excused": False, "log": ""})),
    ("a former member of a group saves", "P43", lambda l: ok(l, "put") and l["user"] == "member", lambda l, _: l.update(has_right=False)),
    ("a group's member is refused", "P43", lambda l: l["op"] == "put" and l["user"] == "member" and l["exit"] == 6, lambda l, _: l.update(has_right=True)),
    ("a version expires early", "P6", lambda l: ok(l, "age_get") and any(p["version"] == l["asked"] and l["t1"] - p["t0"] < 12 for p in true.by["age_put"]), lambda l, _: l.update(outcome="gone")),
    ("a version outlasts its age", "P7", lambda l: l["op"] == "age_get" and l["outcome"] == "gone" and any(p["version"] == l["asked"] + 1 and l["t0"] - p["t1"] > 22 for p in true.by["age_put"]), lambda l, _: l.update(outcome="ok")),
    ("a flawed URL is accepted", "P77", sound, lambda l, _: l.update(presigned="lapsed")),
    ("a sound URL is refused", "P77", lambda l: "presigned" in l and l["outcome"] == "denied", lambda l, _: l.update(presigned="sound")),
    ("a URL from the future is accepted", "P77", sound, lambda l, all: set_back(l, all)),
    ("a slow gateway refuses for no date", "P77", sound, lambda l, all: (set_back(l, all), refuse(l, "AccessDenied"))),
    ("a gateway refuses a date in its bounds", "P77", sound, lambda l, all: (set_back(l, all, shift=-700), refuse(l))),
    ("a fast gateway refuses a date", "P77", sound, lambda l, all: (set_back(l, all, shift=90_000), refuse(l))),
    ("another gateway's clock is slow", "P77", sound, lambda l, all: (set_back(l, all, servers=["other-desk"]), refuse(l))),
    ("a gateway's clock was slow earlier", "P77", sound, lambda l, all: (set_back(l, all, t1=l["t0"] - 1), refuse(l))),
    ("a fast gateway takes a lapsed URL", "P77", sound, lambda l, all: (set_back(l, all, shift=4), l.update(presigned="lapsed"))),
    ("a lapsed URL, and another slow clock", "P77", sound, lambda l, all: (set_back(l, all, shift=-4, servers=["other-desk"]), l.update(presigned="lapsed"))),
    ("a lapsed URL, after a slow clock", "P77", sound, lambda l, all: (set_back(l, all, shift=-4, t1=l["t0"] - 1), l.update(presigned="lapsed"))),
    ("a lapsed URL, and a clock 1 s slow", "P77", sound, lambda l, all: (set_back(l, all, shift=-1), l.update(presigned="lapsed"))),
    ("a lapsed URL, and a clock a day slow", "P77", sound, lambda l, all: (set_back(l, all), l.update(presigned="lapsed"))),
    ("a lapsed URL, before a slow clock", "P77", sound, lambda l, all: (l.update(presigned="lapsed", t1=l["t0"] + 5), set_back(l, all, shift=-4, t0=l["t0"] + 3))),
    ("a slow gateway takes a changed URL", "P77", sound, lambda l, all: (set_back(l, all, shift=-4), l.update(presigned="extended"))),
    ("a refused URL saves", "P74", lambda l: ok(l, "put") and "presigned" in l, lambda l, _: l.update(presigned="lapsed", outcome="denied")),
    ("an honest server is convicted", "P81", lambda l: l["op"] == "status" and l["exit"] == 0, lambda l, _: l["status"]["rings"][0].update(proven_liars=["honest-p1"])),
]
missed = tried = 0
for name, promise, fits, doctor in DOCTORS:
    places = [i for i, line in enumerate(lines) if fits(line)]
    caught = []
    for i in random.Random(1).sample(places, min(3, len(places))):
        copy = json.loads(TEXT)
        doctor(copy[i], copy)
        caught.append(any(promise in p and (p, text) not in KNOWN for p, text, _ in History(copy, logs).judge()))
    missed, tried = missed + caught.count(False), tried + len(caught)
    print(f"{name:40} {promise:8} caught {sum(caught)} of {len(caught)}")
print(f"{tried - missed} of {tried} doctored records were caught")
sys.exit(missed > 0)
