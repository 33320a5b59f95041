"""Checks rule W18 of docs/protocol.md in every order of events, for a project in two rings.

Clients may stop anywhere, and may show any ring's earlier state to the catalog, or any earlier decision to a ring.
An owner who has the catalog erase has first given every ring leave. Each weakening drops one check, and must break a
promise.
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

LAST_ATTEMPT = 2
WEAKENINGS = ("any attempt settles", "any commit applies", "leave is not needed", "leave erases at once")


class Ring(NamedTuple):
    stage: str = "open"  # Or frozen, closed or erased.
    attempt: int = 0
    has_leave: bool = False


class Decision(NamedTuple):
    attempt: int
    kind: str  # open, close or erase.


class World(NamedTuple):
    rings: tuple[Ring, ...] = (Ring(), Ring())
    decisions: tuple[Decision, ...] = (Decision(0, "open"),)
    # Every state that a ring has certified, with the ring's number.
    proofs: frozenset[tuple[int, Ring]] = frozenset()


def follow(ring: Ring, decision: Decision, weakening: str) -> Ring:
    """What a ring makes of a decision of the catalog."""
    is_commit = decision.kind != "open"
    is_present = decision.attempt == ring.attempt and (ring.stage != "closed" or weakening == "leave erases at once")
    is_news = decision.attempt > ring.attempt or (is_commit and (is_present or weakening == "any commit applies"))
    if not is_news or ring.stage == "erased" or (is_commit and ring.stage == "open"):
        return ring
    if not is_commit:
        return Ring("open", decision.attempt)
    erases = decision.kind == "erase" and (ring.has_leave or weakening == "leave is not needed")
    return Ring("erased" if erases else "closed", decision.attempt)


def ring_steps(ring: Ring, decisions: tuple[Decision, ...], weakening: str) -> Iterator[Ring]:
    if ring.stage == "open":
        yield ring._replace(stage="frozen")
    if ring.stage != "erased":
        yield ring._replace(stage="closed" if ring.stage == "closed" else "frozen", has_leave=True)
    for decision in decisions:
        yield follow(ring, decision, weakening)


def catalog_steps(world: World, weakening: str, is_careless: bool) -> Iterator[Decision]:
    """The catalog's next decisions. A careless owner has it erase without giving the rings leave."""
    attempt, kind = world.decisions[-1]

    def all_show(stage: str, needs_leave: bool) -> bool:
        wanted = [Ring(stage, attempt, True)] + ([] if needs_leave else [Ring(stage, attempt, False)])
        return all(any((number, it) in world.proofs for it in wanted) for number in range(len(world.rings)))

    if kind == "open":
        if all_show("frozen", needs_leave=False):
            yield Decision(attempt, "close")
        if all_show("frozen", needs_leave=not is_careless):
            yield Decision(attempt, "erase")
    if attempt == LAST_ATTEMPT:
        return
    shown = [it for _, it in world.proofs if it.attempt == attempt or weakening == "any attempt settles"]
    if any(it.stage == ("frozen" if kind == "open" else "closed") for it in shown):
        yield Decision(attempt + 1, "open")
        if kind != "open" and all_show("closed", needs_leave=not is_careless):
            yield Decision(attempt + 1, "erase")


def breach(world: World, number: int, ring: Ring) -> str | None:
    """The promise that a ring's step to this state breaks."""
    before, latest = world.rings[number], world.decisions[-1]
    if ring.stage == "erased" and before.stage != "erased" and not before.has_leave:
        return "a ring erased without leave"
    if ring.stage == "closed" and latest.kind == "open" and ring.attempt < before.attempt:
        return "an old decision closed a restored project"
    return None


def without_spent_proofs(world: World, weakening: str) -> World:
    """Proofs of earlier attempts can do nothing more, and would only multiply the states."""
    first = 0 if weakening == "any attempt settles" else world.decisions[-1].attempt
    return world._replace(proofs=frozenset(proof for proof in world.proofs if proof[1].attempt >= first))


def explore(weakening: str, rings: int, is_careless: bool) -> tuple[int, str | None]:
    """How many states there are, and the first breach."""
    start = World(rings=(Ring(),) * rings)
    seen, queue = {start}, [start]
    for world in queue:
        if world.decisions[-1].kind == "open" and any(ring.stage == "erased" for ring in world.rings):
            return len(seen), "a project that has its name is erased in a ring"
        later = [
            world._replace(decisions=(*world.decisions, it)) for it in catalog_steps(world, weakening, is_careless)
        ]
        for number, old in enumerate(world.rings):
            for ring in ring_steps(old, world.decisions, weakening):
                if broken := breach(world, number, ring):
                    return len(seen), broken
                proofs = world.proofs | {(number, ring)} if ring.stage in ("frozen", "closed") else world.proofs
                later.append(World((*world.rings[:number], ring, *world.rings[number + 1 :]), world.decisions, proofs))
        for new in (without_spent_proofs(it, weakening) for it in later):
            if new not in seen:
                seen.add(new)
                queue.append(new)
    return len(seen), None


def main() -> None:
    # A careless owner of a split project can erase part of it, as she could by deleting. So she gets one ring.
    scenes = ((2, False), (1, True))
    for rings, is_careless in scenes:
        states, broken = explore("", rings, is_careless)
        print(f"{rings} rings: {states} states, {broken or 'every promise holds'}")
        if broken:
            sys.exit(1)
    for weakening in WEAKENINGS:
        broken = next(filter(None, (explore(weakening, *scene)[1] for scene in reversed(scenes))), None)
        print(f"if {weakening}: {broken or 'NOTHING BREAKS'}")
        if not broken:
            sys.exit(1)


if __name__ == "__main__":
    main()
