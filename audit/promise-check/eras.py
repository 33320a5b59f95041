"""After a recovery a version's number is its era times 10^9, plus its count (rule T2 of docs/protocol.md).

The checker's rules speak of counts, which have no gaps. A recovery within the promise drops nothing, so each count of
a file must still have one content, whatever its era. What only whole numbers can show is noted first, as a line's
`misnumbered`: the promise that it breaks, and how.
"""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

Line = dict[str, Any]
File = tuple[str, str]

ERA = 10**9
NUMBERS = ("version", "met", "asked", "if_version", "restored")


def counted(lines: list[Line]) -> list[Line]:
    """The record with counts in place of numbers."""
    shown = {(line.get("project"), line.get("path"), line.get("version")) for line in lines if is_ok(line)}
    kept = [line for line in lines if not asks_in_another_era(line, shown)]
    known = check_places(kept)
    for line in kept:
        void = check_names(line, known.get((line.get("project", ""), line.get("path", "")), {}))
        line.update({name: line[name] % ERA for name in NUMBERS if isinstance(line.get(name), int)})
        # A number that names nothing becomes one that is above every count.
        line.update({name: line[name] + ERA for name in void})
        for entry in line.get("listed", []):
            entry[1] %= ERA
        for entry in [*line.get("logged", []), *line.get("got", {}).values()]:
            entry[0] %= ERA
        if "saved" in line:
            line["saved"] = {name: number % ERA for name, number in line["saved"].items()}
    return kept


def shown_by(line: Line) -> Iterator[tuple[File, int]]:
    """The numbers that Keel itself gave in this line."""
    project, path = line.get("project", ""), line.get("path", "")
    # The site does not say a delete's number, and "gone" repeats the number that was asked for.
    is_guess = (line.get("via"), line["op"]) == ("web", "delete") or line.get("outcome") == "gone"
    if line.get("version") and line.get("outcome") in ("ok", "absent") and path and not is_guess:
        yield (project, line["to"][1] if line["op"] == "mv" else path), line["version"]
    if line.get("met"):
        yield (project, path), line["met"]
    if line["op"] in ("ls", "ls_deleted"):
        yield from (((project, name), number) for name, number in line.get("listed", []))
    yield from (((project, path), entry[0]) for entry in line.get("logged", []))
    if line["op"] == "sync":
        yield from (((project, "sync/" + name), number) for name, number in line["saved"].items() if name)


def check_places(lines: list[Line]) -> dict[File, dict[int, int]]:
    """Each count of a file has one number, and the numbers rise. Returns the number of each count."""
    known: dict[File, dict[int, int]] = defaultdict(dict)
    first_shown: dict[tuple[File, int], Line] = {}
    for line in lines:
        for file, number in shown_by(line):
            first_shown.setdefault((file, number), line)
            if (first := known[file].setdefault(number % ERA, number)) != number:
                line["misnumbered"] = ["P9", f"{file} has versions {first} and {number} at one place"]
    for file, numbers in known.items():
        for (_, earlier), (_, later) in pairwise(sorted(numbers.items())):
            if earlier >= later:
                first_shown[file, later]["misnumbered"] = ["P23", f"{file} has version {later} after {earlier}"]
    return known


def check_names(line: Line, numbers: dict[int, int]) -> list[str]:
    """A number of another era matches no version. Returns the fields in which the user gave such a number."""
    void = []
    for name, promise in (("asked", "P23"), ("if_version", "P26")):
        named = line.get(name)
        if isinstance(named, int) and numbers.get(named % ERA, named) != named and line.get("outcome") != "gone":
            void.append(name)
            if is_ok(line):
                line["misnumbered"] = [promise, f"the number {named} matched a version of another era"]
    return void


def is_ok(line: Line) -> bool:
    return line.get("outcome") == "ok"


def asks_in_another_era(line: Line, shown: set[tuple[Any, Any, Any]]) -> bool:
    """Users find old versions by counting back from the latest. Across a recovery that gives a number of no version."""
    if line["op"] != "get" or line["outcome"] not in ("not yet", "gone") or (line.get("asked") or 0) < ERA:
        return False
    return line["phase"] != "audit" and (line["project"], line["path"], line["asked"]) not in shown
