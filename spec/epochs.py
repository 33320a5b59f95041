#!/usr/bin/env python3
"""An exhaustive model of what a handover may change, and of how a chain travels: rules E6 to E8 of docs/protocol.md.

    python3 spec/epochs.py               checks the rules, and that each weakening breaks a property
    python3 spec/epochs.py no-order      applies one weakening, and prints a run that goes wrong

A thief has the ring's voting keys, and certifies any handover with any order that he has seen. He also runs a catalog
of his own, which decides whatever he likes. The true catalog changes its epoch, and decides moves. A proof has room for
one of the catalog's epoch changes, and a message for two of the ring's. A follower asks an honest server for the chain.
"""

import sys
from collections import deque
from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

SEAT, RETIRED, ENDLESS = "a seat that no order gave", "a ring that refuses its recovery", "epochs without end"
STOPPED, LARGE, BLAMED = "a decision that no ring can take", "a message past its limit", "an honest server blamed"
EARLY = "a follower that stops short"
CATALOG_EPOCHS, RING_EPOCHS, PROOF_ROOM, PAGE = 3, 4, 1, 2

WEAKENINGS = {
    "no-order": ("a handover changes seats with no order", SEAT),
    "any-seating": ("an order fits any seating", SEAT),
    "any-appointment": ("a handover names any administrators", RETIRED),
    "any-start": ("a decision's proof may begin at any committee", SEAT),
    "free-anchor": ("a handover moves the anchor with no proof", SEAT),
    "anchor-falls": ("the anchor may move back", ENDLESS),
    "no-anchor": ("every proof begins at the policy", STOPPED),
    "whole": ("a message has the whole chain", LARGE),
    "short-is-a-lie": ("a page that ends below its certificate is a lie", BLAMED),
    "page-is-an-answer": ("a full page counts as the sender's answer", EARLY),
}


class Catalog(NamedTuple):
    is_true: bool = True
    epoch: int = 0


class Committee(NamedTuple):
    seats: str = "a"
    seating: int = 0
    has_true_administrators: bool = True
    anchor: Catalog = Catalog()


class World(NamedTuple):
    catalog: int = 0
    decided: frozenset[tuple[int, str]] = frozenset()  # each with the seating that it is for
    ring: Committee = Committee()
    epoch: int = 0
    anchor_moves: int = 0
    followed: int = 0  # the newest epoch that the follower knows
    flaw: str = ""


def provable(world: World, weakening: str) -> Iterator[Catalog]:
    """The committees of either catalog that a proof of the allowed size leads to."""
    every = [Catalog(*it) for it in product([True, False], range(world.catalog + 1))]
    starts = {"any-start": every, "no-anchor": [Catalog()]}.get(weakening, [Catalog(), world.ring.anchor])
    for start, end in product(starts, every):
        if start.is_true == end.is_true and 0 <= end.epoch - start.epoch <= PROOF_ROOM:
            yield end


def handovers(world: World, weakening: str) -> Iterator[tuple[World, str]]:
    ring, signers = world.ring, set(provable(world, weakening))
    after = world._replace(epoch=world.epoch + 1)
    yield after, "a member has a new key"
    for seats in "ab":
        is_ordered = (ring.seating, seats) in world.decided
        fits = is_ordered or (weakening == "any-seating" and any(to == seats for _, to in world.decided))
        if weakening == "no-order" or any(fits or not it.is_true for it in signers):
            moved = ring._replace(seats=seats, seating=ring.seating + 1)
            yield after._replace(ring=moved, flaw="" if is_ordered else SEAT), f"the seats go to {seats}"
    for end in signers | ({Catalog(False, world.catalog)} if weakening == "free-anchor" else set()):
        if end.epoch > ring.anchor.epoch or (weakening == "anchor-falls" and end != ring.anchor):
            anchored = after._replace(ring=ring._replace(anchor=end), anchor_moves=world.anchor_moves + 1)
            yield anchored, f"the anchor moves to {end}"
    if weakening == "any-appointment":
        yield after._replace(ring=ring._replace(has_true_administrators=False)), "the thief names administrators"


def ask(world: World, weakening: str) -> World:
    lacking = world.epoch - world.followed
    sent = lacking if weakening == "whole" else min(lacking, PAGE)
    asks_again = sent == PAGE and weakening not in ("short-is-a-lie", "page-is-an-answer")
    short = "" if sent == lacking or asks_again else BLAMED if weakening == "short-is-a-lie" else EARLY
    return world._replace(followed=world.followed + sent, flaw=LARGE if sent > PAGE else short)


def steps(world: World, weakening: str) -> Iterator[tuple[World, str]]:
    if world.catalog < CATALOG_EPOCHS:
        yield world._replace(catalog=world.catalog + 1), "the catalog changes its epoch"
    to = "b" if world.ring.seats == "a" else "a"
    yield world._replace(decided=world.decided | {(world.ring.seating, to)}), f"the catalog decides on {to}"
    if world.epoch < RING_EPOCHS:
        yield from handovers(world, weakening)
    yield ask(world, weakening), "the follower asks"


def can_take_a_decision(world: World, weakening: str) -> bool:
    """Whether moves of the anchor alone bring the catalog's present committee within a proof's reach."""
    furthest = max(provable(world, weakening))
    if furthest.epoch == world.catalog or furthest <= world.ring.anchor:
        return furthest.epoch == world.catalog
    return can_take_a_decision(world._replace(ring=world.ring._replace(anchor=furthest)), weakening)


def flaws(world: World, weakening: str) -> Iterator[str]:
    yield world.flaw
    if not world.ring.has_true_administrators:
        yield RETIRED
    if world.anchor_moves > world.catalog:
        yield ENDLESS
    if not can_take_a_decision(world, weakening):
        yield STOPPED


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
        states, run = search("", {flaw for _, flaw in WEAKENINGS.values()})
        is_well = not run
        print(f"ok     with rules E6 to E8, no property fails in {states:,} states" if is_well else f"FAILED {run}")
    for name in names or WEAKENINGS:
        change, flaw = WEAKENINGS[name]
        _, run = search(name, {flaw})
        is_well &= bool(run)
        found = "\n    ".join(["", *run]) if names else f" {flaw}"
        print(f"ok     if {change}:{found}" if run else f"FAILED if {change}, the model finds no {flaw}")
    return is_well


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
