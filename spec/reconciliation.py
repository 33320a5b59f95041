#!/usr/bin/env python3
"""An exhaustive model of recoveries that lose saves, across rings: rules W16 and W17 of docs/protocol.md.

    python3 spec/reconciliation.py             checks the rules, and that each weakening breaks a property
    python3 spec/reconciliation.py no-fence    applies one weakening, and prints a run that goes wrong

Two projects take one name in turn, and each has a ring of its own. A manager removes a user from a group. At any step
the catalog or a ring may be recovered from any earlier state of its own. Whatever one of them has certified may reach
another at any later time, from a dropped history too. The operator reads the rings one at a time, while all else goes
on.

A ring *serves* its project if it would confirm the name to a client, who asks nobody else.
"""

import sys
from collections import deque
from collections.abc import Iterator
from multiprocessing import Pool
from typing import NamedTuple, TypeVar

TWO, NAMELESS, MEMBER = "one name for two projects", "a served project that the catalog lacks", "a lost group removal"
REVOKED = "a claim that is taken back with no recovery since"
ABSENT, LIVE, FROZEN, CLOSED = "absent", "live", "frozen", "closed"
RECOVERIES = 2

WEAKENINGS = {
    "ring-serves": ("a recovered ring serves at once", NAMELESS),
    "by-stamp": ("a ring reopens on any page that is later than its recovery, announced or not", NAMELESS),
    "early-release": ("a provisional catalog lets a ring reopen", TWO),
    "catalog-claims": ("a provisional catalog gives out names", REVOKED),
    "catalog-founds": ("a ring founds a project on a provisional catalog's word", TWO),
    "catalog-cancels": ("a provisional catalog cancels removals", TWO),
    "no-fence": ("the operator reads a ring that has not followed the catalog's recovery", NAMELESS),
    "unannounced": ("the operator reads a ring whose era the catalog has lost", NAMELESS),
    "only-frozen": ("a ring closes only a project that it has frozen", NAMELESS),
    "no-groups": ("the order leaves out removals from groups", MEMBER),
}


class Ring(NamedTuple):
    project: str = ABSENT
    claim: tuple[int, int] = (0, 0)  # the number of the project's claim
    has_ousted: bool = False  # whether it has applied the removal from the group
    knows: int = 0  # the catalog's era
    era: int = 0
    is_provisional: bool = False


class Catalog(NamedTuple):
    holder: int | None = None
    claim: tuple[int, int] = (0, 0)  # era and count
    removed: frozenset[int] = frozenset()
    has_ousted: bool = False
    announced: tuple[int, ...] = (0, 0)  # each ring's era
    released: tuple[int, ...] = (0, 0)  # each ring's era, in the log
    era: int = 0
    is_provisional: bool = False


class World(NamedTuple):
    """The catalog's past is kept in full, since any of it may still reach a ring. A ring's follows from its state."""

    catalog: Catalog = Catalog()
    certified: frozenset[Catalog] = frozenset()  # the catalog's earlier states, dropped or not
    rings: tuple[Ring, ...] = (Ring(), Ring())
    freezes: frozenset[tuple[int, int]] = frozenset()  # proofs of a freeze, by ring and era
    read: tuple[tuple[int, Ring] | None, ...] = (None, None)  # what the operator saw, in which era of the catalog
    recoveries: int = 0


Step = tuple[World, str]
T = TypeVar("T")


def put(items: tuple[T, ...], at: int, item: T) -> tuple[T, ...]:
    return (*items[:at], item, *items[at + 1 :])


def is_served(ring: Ring) -> bool:
    return ring.project == LIVE and not ring.is_provisional


def with_catalog(world: World, catalog: Catalog) -> World:
    return world._replace(catalog=catalog, certified=world.certified | {world.catalog})


def users(world: World, weakening: str) -> Iterator[Step]:
    catalog = world.catalog
    is_open = not catalog.is_provisional
    if not catalog.has_ousted and catalog == Catalog():
        yield with_catalog(world, catalog._replace(has_ousted=True)), "a manager removes the user"
    for at, ring in enumerate(world.rings):
        # An id is made for one claim, and the second project's claim follows the first's.
        claimed = {it.holder for it in (*world.certified, catalog)}
        is_new = at not in claimed and (at == 0 or 0 in claimed)
        if is_new and catalog.holder is None and (is_open or weakening == "catalog-claims"):
            claim = (catalog.era, catalog.claim[1] + 1)
            yield with_catalog(world, catalog._replace(holder=at, claim=claim)), f"project {at} claims the name"
        if at == 0 and is_served(ring):
            rings = put(world.rings, at, ring._replace(project=FROZEN))
            yield world._replace(rings=rings, freezes=world.freezes | {(at, ring.era)}), f"ring {at} freezes"
        if is_open and catalog.holder == at and (at, catalog.announced[at]) in world.freezes:
            after = catalog._replace(holder=None, removed=catalog.removed | {at})
            yield with_catalog(world, after), f"the catalog removes project {at}"
        if ring.project == FROZEN and at not in catalog.removed and (is_open or weakening == "catalog-cancels"):
            rings = put(world.rings, at, ring._replace(project=LIVE, knows=catalog.era))
            yield world._replace(rings=rings, freezes=frozenset()), f"the removal of project {at} is cancelled"


def imports(world: World, weakening: str) -> Iterator[Step]:
    for at, ring in enumerate(world.rings):
        for shown in (*world.certified, world.catalog):
            if shown.era < ring.knows:
                continue
            after = ring._replace(knows=shown.era)
            is_open = not ring.is_provisional and (not shown.is_provisional or weakening == "catalog-founds")
            if shown.holder == at and ring.project == ABSENT and is_open:
                founded = after._replace(project=LIVE, claim=shown.claim)
                yield (
                    world._replace(rings=put(world.rings, at, founded)),
                    f"ring {at} imports a claim of era {shown.era}",
                )
            if at in shown.removed and (weakening != "only-frozen" or ring.project == FROZEN):
                after = after._replace(project=CLOSED)
            is_released = shown.released[at] == ring.era or (weakening == "by-stamp" and shown == world.catalog)
            after = after._replace(
                has_ousted=ring.has_ousted or (at == 0 and shown.has_ousted),
                is_provisional=ring.is_provisional and not is_released,
            )
            yield world._replace(rings=put(world.rings, at, after)), f"ring {at} imports the log of era {shown.era}"


def recoveries(world: World, weakening: str) -> Iterator[Step]:
    era = world.recoveries + 1
    if era > RECOVERIES:
        return
    world = world._replace(recoveries=era)
    for old in (*world.certified, world.catalog):
        after = with_catalog(world, old._replace(era=era, is_provisional=True))
        yield after, f"the catalog is recovered with holder {old.holder} and removals {set(old.removed)}"
    for at, ring in enumerate(world.rings):
        stages = [ABSENT, LIVE, FROZEN, CLOSED]
        earlier = stages[: stages.index(ring.project) + 1] if ring.claim != (0, 0) else [ABSENT]
        for project in earlier:
            claim = ring.claim if project != ABSENT else (0, 0)
            back = Ring(project, claim, era=era, is_provisional=weakening != "ring-serves")
            yield world._replace(rings=put(world.rings, at, back)), f"ring {at} is recovered with its project {project}"


def reconciled(catalog: Catalog, rings: list[Ring], weakening: str) -> Catalog:
    """The catalog after the order. A served project wins the name, first the listed one, or else the latest claim."""
    removed = catalog.removed | {at for at, ring in enumerate(rings) if ring.project == CLOSED}
    claims = {at: ring.claim for at, ring in enumerate(rings) if ring.project in (LIVE, FROZEN)}
    claims |= {} if catalog.holder is None else {catalog.holder: catalog.claim}
    rank = {at: is_served(rings[at]) * (1 + (at == catalog.holder)) for at in claims}
    live = sorted(set(claims) - removed, key=lambda at: (rank[at], claims[at]))
    holder = live.pop() if live else None
    return catalog._replace(
        holder=holder,
        claim=catalog.claim if holder == catalog.holder else (catalog.era, catalog.claim[1] + 1),
        removed=removed | set(live),
        has_ousted=catalog.has_ousted or (weakening != "no-groups" and rings[0].has_ousted),
        released=catalog.announced,
        is_provisional=False,
    )


def operator(world: World, weakening: str) -> Iterator[Step]:
    catalog = world.catalog
    for at, ring in enumerate(world.rings):
        if catalog.announced[at] < ring.era:
            after = catalog._replace(announced=put(catalog.announced, at, ring.era))
            if not catalog.is_provisional or weakening == "early-release":
                after = after._replace(released=after.announced)
            yield with_catalog(world, after), f"ring {at} is announced"
        is_announced = catalog.announced[at] == ring.era or weakening == "unannounced"
        if catalog.is_provisional and is_announced and (ring.knows == catalog.era or weakening == "no-fence"):
            seen = ring._replace(knows=0, era=0)
            yield world._replace(read=put(world.read, at, (catalog.era, seen))), f"the operator reads ring {at}"
    seen_rings = [it[1] for it in world.read if it and it[0] == catalog.era]
    if catalog.is_provisional and len(seen_rings) == len(world.rings):
        after_order = with_catalog(world, reconciled(catalog, seen_rings, weakening))
        yield after_order._replace(read=(None, None)), "the order reopens the catalog"


def flaws(world: World) -> Iterator[str]:
    served = {at for at, ring in enumerate(world.rings) if is_served(ring)}
    if len(served) > 1:
        yield TWO
    if not world.catalog.is_provisional and served - {world.catalog.holder}:
        yield NAMELESS
    # A ring that is recovered after it was read forgets the catalog's era, and may still be shown a dropped removal.
    # `keel status` reports that one, and the next `recover` publishes it.
    ring, catalog = world.rings[0], world.catalog
    if not catalog.is_provisional and ring.era <= catalog.era and ring.has_ousted > catalog.has_ousted:
        yield MEMBER
    # No owner removes the second project, so only an order can have done so.
    if 1 in catalog.removed and any(it.holder == 1 and it.claim[0] == catalog.era > 0 for it in world.certified):
        yield REVOKED


def search(weakening: str) -> tuple[int, list[str]]:
    """Returns the number of states seen, and the shortest run that ends in this weakening's flaw."""
    wanted = {WEAKENINGS[weakening][1]} if weakening else {TWO, NAMELESS, MEMBER, REVOKED}
    came_from: dict[World, Step | None] = {World(): None}
    unexplored = deque(came_from)
    while unexplored:
        world = unexplored.popleft()
        for flaw in wanted.intersection(flaws(world)):
            run = [flaw]
            while step := came_from[world]:
                world = step[0]
                run.append(step[1])
            return len(came_from), run[::-1]
        for actor in (users, imports, recoveries, operator):
            for after, what in actor(world, weakening):
                if after not in came_from:
                    came_from[after] = (world, what)
                    unexplored.append(after)
    return len(came_from), []


def main(names: list[str]) -> bool:
    if set(names) - set(WEAKENINGS):
        sys.exit(f"the weakenings are {', '.join(WEAKENINGS)}")
    jobs, is_well = names or ["", *WEAKENINGS], True
    with Pool(4) as pool:
        for name, (states, run) in zip(jobs, pool.imap(search, jobs), strict=True):
            is_expected = bool(run) == bool(name)
            found = f" {run[-1]}" if run else f" no flaw in {states:,} states"
            if run and (names or not is_expected):
                found = "\n    ".join(["", *run])
            print(
                "ok    " if is_expected else "FAILED",
                f"if {WEAKENINGS[name][0] if name else 'every rule is kept'}:{found}",
            )
            is_well &= is_expected
    return is_well


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
