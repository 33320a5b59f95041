"""After a recovery a version's number is its era times 10^9, plus its count (rule T2 of docs/protocol.md).

The checker's rules speak of counts, which have no gaps. A recovery within the promise drops nothing, so each count of
a file must still have one content, whatever its era.
"""

from typing import Any

Line = dict[str, Any]

ERA = 10**9
NUMBERS = ("version", "met", "asked", "if_version", "restored")


def counted(lines: list[Line]) -> list[Line]:
    """The record with counts in place of numbers."""
    shown = {(line.get("project"), line.get("path"), line.get("version")) for line in lines if is_ok(line)}
    kept = [line for line in lines if not asks_in_another_era(line, shown)]
    for line in kept:
        line.update({name: line[name] % ERA for name in NUMBERS if isinstance(line.get(name), int)})
        for entry in line.get("listed", []):
            entry[1] %= ERA
        for entry in [*line.get("logged", []), *line.get("got", {}).values()]:
            entry[0] %= ERA
        if "saved" in line:
            line["saved"] = {name: number % ERA for name, number in line["saved"].items()}
    return kept


def is_ok(line: Line) -> bool:
    return line.get("outcome") == "ok"


def asks_in_another_era(line: Line, shown: set[tuple[Any, Any, Any]]) -> bool:
    """Users find old versions by counting back from the latest. Across a recovery that gives a number of no version."""
    if line["op"] != "get" or line["outcome"] not in ("not yet", "gone") or (line.get("asked") or 0) < ERA:
        return False
    return line["phase"] != "audit" and (line["project"], line["path"], line["asked"]) not in shown
