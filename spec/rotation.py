#!/usr/bin/env python3
"""An exhaustive model of a change of administrators: rule O4 of docs/protocol.md.

    python3 spec/rotation.py               checks the rule, and that each weakening breaks a property
    python3 spec/rotation.py no-proof      applies one weakening, and prints a run that goes wrong

Those in office sign whatever `keel admin sign` lets them. Whoever runs the command may stop at any step, keep any
signed order, and submit it at any time. The catalog may be recovered from any earlier state, and so lose what it has
published.

An appointment is the string of the sets of keys that have held office, so the founders are "" and "bc" is their
successors' successors. Someone who knows an appointment obeys each signed one that begins with it.
"""

import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

SECRET, HIDDEN, REFUSED = "power that was never public", "power that status hides", "true administrators refused"
KEYS, CHANGES = "bc", 2

WEAKENINGS = {
    "one-step": ("a nomination counts as an appointment", SECRET),
    "no-proof": ("an administrator confirms with no certificate of the nomination", SECRET),
    "any-generation": ("a nomination does not name the administrators who made it", SECRET),
    "withdraw": ("a nomination can be withdrawn", HIDDEN),
    "latest-only": ("a nomination takes the place of the one before", HIDDEN),
    "must-have-seen": ("a server obeys only an appointment that it has seen in the catalog", REFUSED),
}


class World(NamedTuple):
    signed: frozenset[str] = frozenset()  # the nominations that have been signed
    certified: frozenset[str] = frozenset()  # those that some certificate of the catalog shows
    listed: frozenset[str] = frozenset()  # those that the catalog has now
    confirmed: frozenset[str] = frozenset({""})
    office: str = ""  # the catalog's appointment
    seen: str = ""  # the appointment that one server last read
    lost: frozenset[str] = frozenset()  # the nominations that a recovery of the catalog has dropped


def obeyed(world: World, known: str, weakening: str) -> set[str]:
    counted = world.confirmed | (world.signed if weakening == "one-step" else frozenset())
    if weakening == "must-have-seen":
        return {known}
    return {it for it in counted if it.startswith(known)}


def steps(world: World, weakening: str) -> Iterator[tuple[World, str]]:
    for new in (old + key for old in world.confirmed for key in KEYS if len(old) < CHANGES):
        is_current = new[:-1] == world.office
        shown = {it[-1] for it in world.certified} if weakening == "any-generation" else set()
        if is_current:
            yield world._replace(signed=world.signed | {new}), f"sign the nomination of {new}"
        if is_current and new in world.signed:
            listed = frozenset({new}) if weakening == "latest-only" else world.listed | {new}
            yield world._replace(certified=world.certified | {new}, listed=listed), f"publish the nomination of {new}"
        if is_current and (new in world.certified or new[-1] in shown or weakening == "no-proof"):
            yield world._replace(confirmed=world.confirmed | {new}), f"confirm {new}"
        if is_current and new in world.confirmed:
            yield world._replace(office=new), f"the catalog appoints {new}"
        if weakening == "withdraw" and new in world.listed:
            yield world._replace(listed=world.listed - {new}), f"withdraw {new}"
    yield world._replace(seen=world.office), "the server reads the catalog"
    # The catalog takes its recoverers' appointment, so a recovery loses only nominations.
    for dropped in world.listed:
        after = world._replace(listed=world.listed - {dropped}, lost=world.lost | {dropped})
        yield after, f"a recovery of the catalog loses the nomination of {dropped}"


def flaws(world: World, weakening: str) -> Iterator[str]:
    if obeyed(world, "", weakening) - world.certified - {""}:
        yield SECRET
    if obeyed(world, world.office, weakening) - world.listed - world.lost - {world.office}:
        yield HIDDEN
    if world.office not in obeyed(world, world.seen, weakening):
        yield REFUSED


def search(weakening: str, wanted: set[str]) -> tuple[int, list[str]]:
    """Returns the number of states seen, and the shortest run that ends in a wanted flaw."""
    paths: dict[World, list[str]] = {World(): []}
    unexplored = deque(paths)
    while unexplored:
        world = unexplored.popleft()
        for flaw in wanted.intersection(flaws(world, weakening)):
            return len(paths), [*paths[world], flaw]
        for after, step in steps(world, weakening):
            if after not in paths:
                paths[after] = [*paths[world], step]
                unexplored.append(after)
    return len(paths), []


def main(names: list[str]) -> bool:
    if set(names) - set(WEAKENINGS):
        sys.exit(f"the weakenings are {', '.join(WEAKENINGS)}")
    is_well = True
    if not names:
        states, run = search("", {SECRET, HIDDEN, REFUSED})
        is_well = not run
        print(f"ok     with rule O4, no property fails in {states:,} states" if is_well else f"FAILED {run}")
    for name in names or WEAKENINGS:
        change, flaw = WEAKENINGS[name]
        _, run = search(name, {flaw})
        is_well &= bool(run)
        found = "\n    ".join(["", *run]) if names else f" {flaw}"
        print(f"ok     if {change}:{found}" if run else f"FAILED if {change}, the model finds no {flaw}")
    return is_well


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
