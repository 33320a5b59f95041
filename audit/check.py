#!/usr/bin/env python3
"""Judges a history against Keel's promises. Each rule yields a reason and a line for every breach."""

import argparse
import gc
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

from history import DELETED, UPDATES, Index, Rising, content_of, file_of, is_fresh, is_saved, load, quorum_answered, sightings, size_before

STAMP_ERROR_S = 3  # By which a leader's stamp may be off, as docs/guarantees.md allows.
SWEEP_S = 30  # For a ring to drop what has expired. No document names a time, but it may be without a quorum for this long.


def saved_versions_survive(index):
    """Every audit of a project finds every version that was reported saved. One that is gone is for another rule."""
    audits = defaultdict(lambda: defaultdict(dict))
    for line in index.lines:
        if line["phase"] == "audit":
            found = audits[line["by"] == "lab"][line["source"]]
            if line["op"] == "read_version" and line["outcome"] in ("ok", "absent", "gone"):
                found[file_of(line), line["version"]] = "gone" if line["outcome"] == "gone" else content_of(line)
    for line in filter(is_saved, index.lines):
        for name, found in audits[line["by"] == "lab"].items() or [("an audit, since there was none", {})]:
            if found.get((file_of(line), line["version"])) not in (content_of(line), "gone"):
                yield f"not found by {name}", line


def only_retention_removes(index):
    """A version is gone, from a read or a log, only once it was replaced, and then erased or over a limit."""
    for line in index.lines:
        logged = {number for number, _ in line.get("logged", [])}
        missing = set(range(1, max(logged, default=0))) - logged
        for version in [line["version"]] if line["outcome"] == "gone" else sorted(missing, reverse=True):
            if not may_be_gone(index, file_of(line), version, line["end_us"] + index.slack_us):
                yield f"version {version} had to be kept", line
                break


def may_be_gone(index, name, version, time):
    file = index.files[name]

    def allows(order):
        if order["op"] == "erase":
            return (order["path"], order["asked"]) == (name[1], version) and file.earliest(version + 1) <= time
        if order.get("keep_versions") is not None:
            return may_be_over_limit(index, name, version, order["keep_versions"], time)
        return file.earliest(version + 1) + (order["keep_s"] - STAMP_ERROR_S) * 1e6 <= time

    orders = (order for order in index.orders if order["project"] == name[0] and order["outcome"] != "refused")
    return any(allows(order) for order in orders if order["start_us"] <= time)


def erasures_above(index, name, version):
    return [it for it in index.orders if it["op"] == "erase" and file_of(it) == name and it["asked"] > version]


def may_be_over_limit(index, name, version, keep, time):
    """Whether more than `keep` newer versions may have been kept at once. An erased one counts towards no limit."""
    erasures = [it for it in erasures_above(index, name, version) if it["outcome"] == "ok"]
    newest = version + keep + 1
    while (made := index.files[name].earliest(newest)) <= time:
        erased = {it["asked"] for it in erasures if it["end_us"] + index.slack_us < made}
        if newest - version - len(erased) > keep:
            return True
        newest += 1
    return False


def was_over_limit(index, name, version, limit, time):
    """Whether more newer versions than the limit were surely kept for a whole sweep that began by `time`."""
    erasures = [it for it in erasures_above(index, name, version) if it["outcome"] != "refused"]
    sweep_us = SWEEP_S * 1e6
    for moment in [time, *(it["start_us"] - sweep_us for it in erasures)]:
        newest = index.known_before(name, moment)
        erased = {it["asked"] for it in erasures if it["start_us"] - sweep_us < moment and it["asked"] <= newest}
        if limit["end_us"] < moment <= time and newest - version - len(erased) > limit["keep_versions"]:
            return True
    return False


def retention_removes(index):
    """An audit is served nothing that was erased, or has long been over a limit."""
    served = (line for line in index.lines if line["phase"] == "audit" and line["op"] == "read_version")
    for line in (line for line in served if line["outcome"] == "ok" and line["by"] != "lab"):
        file, version, time = file_of(line), line["version"], line["start_us"] - SWEEP_S * 1e6
        for order in (order for order in index.orders if order["project"] == file[0] and order["outcome"] == "ok"):
            if order["op"] == "erase":
                due = (order["path"], order["asked"]) == (file[1], version) and order["end_us"] < line["start_us"]
            elif order.get("keep_versions") is not None:
                due = was_over_limit(index, file, version, order, time)
            else:
                due = order["end_us"] < time and index.known_before(file, time - order["keep_s"] * 9 / 8 * 1e6) > version
            if due:
                yield f"still served after {order}", line


def one_order_of_versions(index):
    """A number has one content and one maker, and an update comes after all that was known before it began."""
    for file in index.files.values():
        for lines in file.saved.values():
            yield from (("a second update made this version", line) for line in lines[1:])
        for first, *others in file.claims.values():
            yield from ((f"differs from {first}", line) for line in others if content_of(line) != content_of(first))
    for line in index.lines:
        if line["op"] in UPDATES and sightings(line):
            known = index.known_before(file_of(line), line["start_us"])
            if line["version"] < known + is_saved(line):
                yield f"version {known} was known before it began", line
        numbers = [number for number, _ in line.get("logged", [])]
        if numbers != sorted(set(numbers), reverse=True):
            yield "the log does not count down", line


def nothing_is_forged(index):
    """Every version that was shown was sent by somebody, before it was shown, with those bytes."""
    yield from ((line["wrong"], line) for line in index.all if line.get("wrong"))
    for line in index.lines:
        if line.get("sent", line.get("hash")) != line.get("hash"):
            yield "the range is not what was saved", line
        if line.get("asked") and sightings(line) and line["version"] != line["asked"]:
            yield "another version than was asked for", line
        for file, version in sightings(line):
            writers = index.files[file].saved.get(version) or index.files[file].unknown
            if not any(writer["start_us"] <= line["end_us"] + index.slack_us for writer in writers):
                yield f"nobody had sent version {version} of {file}", line
            if line["op"] == "list" and writers and all(writer["op"] == "delete" for writer in writers):
                yield f"lists a delete of {file}", line
    for file in index.files.values():
        for version, (line, *_) in file.claims.items():
            if version not in file.saved and not any(could_make(index, sent, line) for sent in file.unknown):
                yield "no update that may have applied could make this", line


def could_make(index, update, claim):
    version = claim["version"]
    return (
        content_of(update) == content_of(claim)
        and update.get("if_version") in (None, version - 1)
        and index.known_before(file_of(update), update["start_us"]) < version
    )


def updates_apply_at_most_once(index):
    """There are no more versions than updates to make them, and conditions are judged truly."""
    for name, file in index.files.items():
        latest = max((version for _, version in file.seen), default=0)
        if latest > len(file.saved) + len(file.unknown):
            yield f"{latest} versions, from {len(file.saved)} saved and {len(file.unknown)} unknown updates", name
        spare = Counter(map(content_of, file.unknown))
        for version, (line, *_) in file.claims.items():
            if version not in file.saved:
                spare[content_of(line)] -= 1
                if spare[content_of(line)] < 0:
                    yield "more versions have this content than updates sent it", line
    for line in index.lines:
        condition = line.get("if_version")
        if condition is not None and is_saved(line) and line["version"] != condition + 1:
            yield "applied against its condition", line
        if "if_content" in line:
            yield from ((reason, line) for reason in misjudged(index, line))
        elif line["outcome"] == "conflict" and condition in (None, line["version"]):
            yield "a conflict, though no condition failed", line
        requests = [request for _, request in line.get("logged", [])]
        if len(set(requests)) < len(requests):
            yield "one request made two versions", line


def misjudged(index, line):
    """S3's conditions name a content, or none. `after` is the version in which the writer saw that."""
    file = index.files[file_of(line)]
    if is_saved(line):
        before = [DELETED] if line["version"] == 1 else map(content_of, file.claims.get(line["version"] - 1, []))
        if any(content != (tuple(line["if_content"]) if line["if_content"] else DELETED) for content in before):
            yield "applied against its condition"
    if line["outcome"] == "conflict" and file.earliest(line["after"] + 1) > line["end_us"] + index.slack_us:
        yield "a conflict, though nobody else had written"


def older_than(index, lines, owed):
    """The answers that do not reflect the version which `owed` names for each file."""
    for line in lines:
        if line["outcome"] in ("ok", "absent"):
            for file, shown in shown_by(index, line):
                least = owed(line, file)
                if not (index.files[file].may_be_absent_from(least) if shown is None else shown >= least):
                    yield f"{file} had reached version {least}", line


def shown_by(index, line):
    """How far an answer says that each file has come. None is absent, at a version that it does not tell."""
    if line["op"] == "list":
        listed = dict(line["listed"])
        last = None if line["last_page"] else max(listed)
        paths = (path for path in index.paths[line["project"]] if line["path"] <= path <= (last or path))
        return [((line["project"], path), listed.get(path)) for path in paths]
    if line.get("asked"):
        return [] if line["version"] else [(file_of(line), line["asked"] - 1)]
    return [(file_of(line), line.get("version"))]


def reads_never_go_backward(index):
    """A user's read reflects all that they had seen or written in the ring, and all that came before that."""
    return older_than(index, index.lines, index.owed_to_user)


def fresh_reads_miss_nothing(index):
    """A fresh read, or an update's answer, reflects all that anyone knew before it began."""
    lines = (line for line in index.lines if is_fresh(line) or line["op"] in UPDATES)
    return older_than(index, lines, lambda line, file: index.known_before(file, line["start_us"]))


def plain_reads_keep_their_bound(index):
    """A plain read reflects all that was known `max_stale_s` before it began."""

    def owed(line, file):
        return index.known_before(file, line["start_us"] - (line["max_stale_s"] + STAMP_ERROR_S) * 1e6)

    return older_than(index, (line for line in index.lines if line["max_stale_s"] is not None), owed)


def folders_come_back(index):
    """What one tool has copied in, every other copies out unchanged, and so does every audit."""
    uploads = {file_of(line): line for line in index.folders if line["op"] == "upload" and line["outcome"] == "ok"}
    downloads = [line for line in index.folders if line["op"] == "download" and line["outcome"] == "ok"]
    for line in downloads:
        if line["hash"] != uploads.get(file_of(line), {}).get("hash"):
            yield "not what was copied in", line
    audited = {file_of(line) for line in downloads if line["phase"] == "audit"}
    yield from (("not found by an audit", line) for folder, line in uploads.items() if folder not in audited)


def moves_are_atomic(index):
    """A folder is always whole under one name, goes where the one move that won has put it, and keeps its bytes."""
    names = defaultdict(set)  # By user and count of moves.
    known = defaultdict(list)  # By user, when a count was reached.
    looks = [line for line in index.names["look"] if line["outcome"] == "ok"]
    moves = [line for line in index.names["move"] if line["outcome"] == "ok"]
    seen = [(line, folder) for line in looks for folder in {folder for folder, _ in line["shown"]}]
    for line, folder in seen + [(line, line["target"]) for line in moves]:
        count = int(folder.split("-")[0])
        names[line["user"], count].add(folder)
        known[line["user"]].append((line["end_us"], count))
        if len(names[line["user"], count]) > 1:
            yield "two moves of one folder both applied", line
    known = {user: Rising(pairs) for user, pairs in known.items()}
    for line, folder in seen:
        if int(folder.split("-")[0]) < known[line["user"]].before(line["start_us"]):
            yield "the folder had moved on", line
    for line in looks:
        if sorted(name for _, name in line["shown"]) != line["files"] or len({folder for folder, _ in line["shown"]}) != 1:
            yield "the folder is not whole under one name", line
    yield from (("not what was moved", line) for line in index.names["moved_file"] if line["exit"] or line["hash"] != line["sent"])


def removals_are_all_or_nothing(index):
    """A project that was removed is gone. One that is not gone takes saves, and no save is lost with a project."""
    for line in index.names["removal"]:
        if line["save"]["outcome"] == "ok" and (line["outcome"], line["hash"]) != ("ok", line["sent"]):
            yield "a save was lost with its project", line
        if line["removal"]["outcome"] == "ok" and line["exists"]:
            yield "removed, and still listed", line
        if line["exists"] != (line["later"]["outcome"] == "ok"):
            yield "neither whole nor gone", line


def rights_hold(index):
    """Nothing is saved by one whose right was taken away, and nobody who has it is refused."""
    for line in (line for line in index.lines if line["op"] in UPDATES):
        if line.get("without_right") and line["outcome"] == "ok":
            yield "saved without the right", line
        if line.get("denied") and not line.get("without_right"):
            yield "denied, with the right", line


def private_text_stays_private(index):
    """No server's disk or log has a private project's content or metadata. The same search must find a public project's."""
    searches = index.probes["search"]
    yield from (("plain text", line) for line in searches if any(name.startswith("private") for name in line["found"]))
    if searches and not {"public content", "public metadata"} <= {name for line in searches for name in line["found"]}:
        yield "the search is blind, since it did not find the public text", searches[0]


def former_members_read_nothing_new(index):
    """A save that begins after `unshare` has returned is under a newer key than any that ended before `unshare` began."""
    yield from (("read without the key", line) for line in index.lines if line.get("without_key") and line["outcome"] == "ok")
    yield from (("the version has no envelope", line) for line in index.probes["generation"] if line["outcome"] != "ok")
    generations = {(file_of(line), line["version"]): line.get("generation") for line in index.probes["generation"]}
    saves = [(line, generations.get((file_of(line), line["version"]))) for line in filter(is_saved, index.lines)]
    saves = [(line, generation) for line, generation in saves if generation is not None]
    used = Rising(((line["end_us"], generation) for line, generation in saves), lowest=-1)
    replaced, began = [], None  # Several tries of one `unshare` count from the first.
    for order in sorted((order for order in index.orders if order["op"] == "new_key"), key=lambda order: order["start_us"]):
        began = began or order["start_us"]
        if order["outcome"] == "ok":
            replaced.append((order["end_us"], used.before(began - index.slack_us)))
            began = None
    replaced = Rising(replaced, lowest=-1)
    for line, generation in saves:
        if generation <= replaced.before(line["start_us"] - index.slack_us):
            yield f"encrypted under key {generation}, which a former member has", line


def quotas_hold(index):
    """All that was saved in a project, in all its rings, is within the administrators' quota."""
    total = 0
    for line in sorted(index.probes["capped_save"], key=lambda line: line["end_us"]):
        total += line["size"] * (line["outcome"] == "ok")
        if total > line["cap"] and line["outcome"] == "ok":
            yield f"{total} bytes were saved", line


def folders_are_restored(index):
    """`restore -r --at --delete` succeeds, if it is run again, and leaves the folder as it was at that moment."""
    for line in index.probes["restored_folder"]:
        if (line["outcome"], line["hash"]) != ("ok", line["sent"]):
            yield "not the folder of that moment", line


def balancing_keeps_rings_whole(index):
    """A ring always has 3f+1 members, each at another site. Under a policy, some split and some move get done."""
    for line in index.probes["survey"]:
        for ring in line["rings"]:
            if not len(ring["sites"]) == len(set(ring["sites"])) == 3 * ring["faults"] + 1:
                yield "not one member at each of 3f+1 sites", ring
    said = {decision["text"] for line in index.probes["survey"] for decision in line["decisions"]}
    for policy in (order for order in index.orders if order["op"] == "policy" and order["outcome"] == "ok"):
        for change in ("split", "move"):
            if not any(text.startswith(change) and text.endswith(": done") for text in said):
                yield f"no {change} was done", policy


def rings_keep_their_size(index):
    """Only a recovery shrinks a ring. Its plan says so, and shows that fewer than 2f+1 of the members answered."""
    shrunk = set()
    for plan in (plan for order in index.orders for plan in order.get("plans", [])):
        if len(plan["next"]) < size_before(plan):
            shrunk.add(plan["ring"])
            if quorum_answered(plan):
                yield "shrunk, though a quorum answered", plan
    faults = {}
    for ring in sorted((ring for line in index.probes["survey"] for ring in line["rings"]), key=lambda ring: ring["epoch"]):
        if ring["faults"] < faults.get(ring["ring"], 0) and ring["ring"] not in shrunk:
            yield "shrunk, though no recovery said so", ring
        faults[ring["ring"]] = ring["faults"]


def orders_are_carried_out(index):
    """Each order of an operator or an owner succeeds in the end, if it is run again as the documents say."""
    last = {order["what"]: order for order in sorted(index.orders, key=lambda order: order["start_us"]) if "what" in order}
    return (("never succeeded", order) for order in last.values() if order["outcome"] != "ok")


def updates_get_answers(index, excused):
    """Every update ends as saved, a conflict or absent, unless its site or its ring was without a quorum."""
    outages = [order for order in index.orders if "without_quorum" in order]
    homes = {project: home for order in index.orders for project, home in order.get("homes", {}).items()}
    for line in index.lines:
        if line["op"] in UPDATES and line["outcome"] in ("unknown", "refused") and line["site"] not in excused:
            during = (it for it in outages if it["start_us"] < line["end_us"] and line["start_us"] < it["end_us"])
            ring = [line.get("home") or homes.get(line["project"]), line.get("f")]
            if not (line.get("impatient") or line.get("without_right") or any(ring in it["without_quorum"] for it in during)):
                yield "no definite answer", line
    yield from (("no definite answer", line) for line in index.probes["capped_save"] if line["outcome"] == "unknown")


RULES = [
    saved_versions_survive,
    only_retention_removes,
    retention_removes,
    one_order_of_versions,
    nothing_is_forged,
    updates_apply_at_most_once,
    reads_never_go_backward,
    fresh_reads_miss_nothing,
    plain_reads_keep_their_bound,
    folders_come_back,
    moves_are_atomic,
    removals_are_all_or_nothing,
    rights_hold,
    private_text_stays_private,
    former_members_read_nothing_new,
    quotas_hold,
    folders_are_restored,
    balancing_keeps_rings_whole,
    rings_keep_their_size,
    orders_are_carried_out,
]


def judge(lines, slack_us=0, excused=None):
    """The breaches, by rule. With `excused` as None, no update is owed an answer."""
    index = Index(lines, slack_us)
    breaches = {rule.__name__: list(rule(index)) for rule in RULES}
    if excused is not None:
        breaches[updates_get_answers.__name__] = list(updates_get_answers(index, excused))
    return {rule: found for rule, found in breaches.items() if found}


def summary(lines):
    updates = Counter(line["outcome"] for line in lines if line["op"] in UPDATES)
    reads = Counter(line["outcome"] for line in lines if line["op"] not in UPDATES and line["phase"] != "audit")
    audits = len({line["source"] for line in lines if line["phase"] == "audit"})
    saves = (line for line in lines if is_saved(line) and line["phase"] == "run" and not line.get("impatient"))
    waits = [line["end_us"] - line["start_us"] for line in saves]
    longest = max(waits, default=0) / 1e6
    return f"updates {dict(updates)}, others {dict(reads)}, {audits} audits, longest save {longest:.1f} s"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path, help="all of one run: one for each machine")
    parser.add_argument("--clock-slack-ms", type=float, default=0)
    parser.add_argument("--answers", nargs="*", metavar="SITE", help="demand an answer to every update, but these sites'")
    args = parser.parse_args()
    gc.disable()  # Nothing here is garbage, and looking for some takes much of the time.
    lines = load(args.folders)
    if not any(map(is_saved, lines)):
        sys.exit("nothing was saved, so there is nothing to judge")
    breaches = judge(lines, args.clock_slack_ms * 1000, args.answers)
    for rule, found in breaches.items():
        print(f"BROKEN {len(found)} times: {rule.replace('_', ' ')}")
        for reason, line in found[:3]:
            print(f"  {reason}: {json.dumps(line)[:600]}")
    for client in sorted({line["by"] for line in lines}):
        print(f"  by {client}: {summary([line for line in lines if line['by'] == client])}")
    print(f"{'BROKEN' if breaches else 'kept'}: {summary(lines)}")
    sys.exit(bool(breaches))


if __name__ == "__main__":
    main()
