#!/usr/bin/env python3
"""An exhaustive model of a split project's quota: rules W10 and W12 to W15 of docs/protocol.md.

    python3 spec/quota.py            checks the rules, and that removing any one of them breaks a property
    python3 spec/quota.py W14-debt   removes one rule, and prints a run that goes wrong

A project has the keys 0 to 2, and each save is of one byte. Its first ring has key 0. The second has 1 and 2, and may
split. A ring acts on another's books as they are, or as an old certificate shows them. A recovery puts a ring back to
the state of that certificate, and so loses saves, deletes, gifts and entries of the log.

The model takes agreement for granted, and has no liars. A recovery in it loses no split and no change of the limit.
"""

import sys
from collections import deque
from collections.abc import Iterator
from multiprocessing import Pool
from typing import NamedTuple

OVER, SUM, HELD, STALL = "over the limit", "room lost or made", "held room taken", "stall"
OPEN, CLOSED, IN_DOUBT = "open", "closed", "in doubt"
KEYS = (0, 1, 2)


class Budget(NamedTuple):
    """How many steps of each kind a run may still take."""

    writes: int = 0
    gifts: int = 0
    limits: int = 0
    splits: int = 0
    copies: int = 0
    recoveries: int = 0
    holds: int = 0


SCENES = {
    "limits": Budget(writes=4, gifts=2, limits=2),
    "splits": Budget(writes=2, gifts=2, limits=1, splits=1),
    "old certificates": Budget(writes=3, gifts=2, limits=1, copies=1),
    "recoveries": Budget(writes=4, gifts=2, copies=1, recoveries=1),
    "a recovery during a recount": Budget(writes=2, gifts=1, limits=1, copies=1, recoveries=1),
    "a recovery and a split": Budget(writes=1, gifts=1, splits=1, copies=1, recoveries=1),
    "holds": Budget(writes=2, gifts=1, limits=1, splits=1, holds=1),
}

# What each removal changes, the scene in which that shows, and the property that must then fail.
REMOVALS = {
    "W10-once": ("a ring takes a gift each time that it is shown", "limits", SUM),
    "W10-round": ("a gift from another recount can be taken", "old certificates", SUM),
    "W12-gifts": ("a ring gives away credit that it holds for a request", "holds", HELD),
    "W12-saves": ("a save may use credit that is held for another", "holds", HELD),
    "W13-halves": ("both halves of a split keep all the credit", "splits", SUM),
    "W13-shed": ("shedding the other half's bytes always gives credit", "splits", SUM),
    "W13-counted": ("shedding bytes that a recount has counted gives no credit", "splits", SUM),
    "W14-closed": ("a closed ring spends what it has freed", "limits", OVER),
    "W14-debt": ("a ring is opened by one that is in debt", "limits", OVER),
    "W14-all": ("the first ring ends a recount before it has every ring's count", "splits", SUM),
    "W14-pay": ("a closed ring gives no credit", "limits", STALL),
    "W14-first": ("a closed ring gives credit to other rings than the first", "splits", STALL),
    "W15-first": ("a recovered first ring goes on in its old recount", "recoveries", SUM),
    "W15-doubt": ("a recovered later ring goes on in its old recount", "recoveries", SUM),
    "W15-heard": ("any recount ends a ring's doubt", "a recovery during a recount", SUM),
}


class Ring(NamedTuple):
    keys: tuple[int, ...]
    stored: tuple[int, ...]  # for each key, with the other half's bytes that the ring has yet to shed
    share: int
    standing: str = OPEN
    recount: int = 0
    era: int = 0
    counted_keys: tuple[int, ...] = ()
    counted_bytes: int = 0
    given: tuple[int, ...] = (0, 0, 0)  # to the ring that begins at each key
    taken: tuple[int, ...] = (0, 0, 0)
    held: int = 0
    counts: frozenset[tuple[tuple[int, ...], int]] = frozenset()  # the first ring's
    heard: frozenset[int] = frozenset()  # the first ring's: which rings it knows to be in a new era

    @property
    def credit(self) -> int:
        return self.share - sum(self.stored)


class World(NamedTuple):
    budget: Budget
    rings: tuple[Ring, ...] = (Ring((0,), (0, 0, 0), 1), Ring((1, 2), (0, 1, 1), 2))
    log: tuple[int, ...] = (3,)  # the limit of each recount
    old: Ring | None = None
    sound_from: int = 0  # the first recount that began after every recovery

    def put(self, ring: Ring) -> "World":
        return self._replace(rings=tuple(ring if it.keys[0] == ring.keys[0] else it for it in self.rings))

    def spend(self, kind: str) -> "World":
        return self._replace(budget=self.budget._replace(**{kind: getattr(self.budget, kind) - 1}))

    @property
    def size(self) -> int:
        return sum(ring.stored[key] for ring in self.rings for key in ring.keys)


Step = tuple[str, World]


def add(numbers: tuple[int, ...], at: int, more: int) -> tuple[int, ...]:
    return tuple(number + more * (index == at) for index, number in enumerate(numbers))


def recounted(ring: Ring, recount: int) -> Ring:
    standing = IN_DOUBT if ring.standing == IN_DOUBT else CLOSED
    size = sum(ring.stored)
    return Ring(ring.keys, ring.stored, size, standing, recount, ring.era, ring.keys, size, heard=ring.heard)


def begin_recount(world: World, first: Ring, limit: int) -> World:
    return world._replace(log=(*world.log, limit)).put(recounted(first, len(world.log)))


def with_count(first: Ring, other: Ring, limit: int, removed: str) -> Ring:
    counts = first.counts | {(other.counted_keys, other.counted_bytes)}
    if sum(len(keys) for keys, _ in counts) < 2 and removed != "W14-all":
        return first._replace(counts=counts)
    room = limit - first.counted_bytes - sum(size for _, size in counts)
    each, given = max(room, 0) // (len(counts) + 1), first.given
    for keys, _ in counts:
        given = add(given, keys[0], each)
    return first._replace(share=first.share + room - each * len(counts), standing=OPEN, given=given, counts=frozenset())


def show(world: World, ring: Ring, other: Ring, removed: str) -> World:
    """What a ring does when it is shown another's books."""
    here, there = ring.keys[0], other.keys[0]
    if here == 0 and other.standing == IN_DOUBT and there not in ring.heard:
        return begin_recount(world, ring._replace(heard=ring.heard | {there}), world.log[-1])
    if other.recount != ring.recount and removed != "W10-round":
        return world
    if ring.standing == IN_DOUBT:
        if there != 0 or (here not in other.heard and removed != "W15-heard"):
            return world
        ring = ring._replace(standing=CLOSED)
    gift = other.given[here] - ring.taken[there] * (removed != "W10-once")
    if gift > 0:
        ring = ring._replace(share=ring.share + gift, taken=add(ring.taken, there, gift))
    if ring.standing == CLOSED and other.recount == ring.recount:
        if here == 0 and other.counted_keys:
            ring = with_count(ring, other, world.log[-1], removed)
        elif here != 0 and other.standing == OPEN and (other.credit >= 0 or removed == "W14-debt"):
            ring = ring._replace(standing=OPEN)
    return world.put(ring)


def gift(ring: Ring, to: Ring, amount: int) -> Ring:
    return ring._replace(share=ring.share - amount, given=add(ring.given, to.keys[0], amount))


def members_steps(world: World, removed: str) -> Iterator[Step]:
    """What the rings and their members do with no help."""
    first = world.rings[0]
    for ring in world.rings:
        name = f"ring {ring.keys[0]}"
        for key in KEYS:
            if ring.stored[key] and key not in ring.keys:
                is_counted = bool(ring.counted_keys) and key not in ring.counted_keys
                is_freed = (is_counted and removed != "W13-counted") or removed == "W13-shed"
                after = ring._replace(stored=add(ring.stored, key, -1), share=ring.share - (not is_freed))
                yield f"{name} sheds a byte", world.put(after)
        if ring.recount < first.recount:
            yield f"{name} applies a recount", world.put(recounted(ring, ring.recount + 1))
        if ring is not first and ring.standing != OPEN:
            yield f"{name} is shown to ring 0", show(world, first, ring, removed)
            yield f"ring 0 is shown to {name}", show(world, ring, first, removed)
            is_owed = first.standing == OPEN and first.credit < 0 and first.recount == ring.recount
            if is_owed and ring.standing == CLOSED and ring.credit > 0 and removed != "W14-pay":
                yield f"{name} pays ring 0", world.put(gift(ring, first, ring.credit))


def writers_steps(world: World, ring: Ring, removed: str) -> Iterator[Step]:
    name, budget = f"ring {ring.keys[0]}", world.budget
    may_grow = ring.standing == OPEN or removed == "W14-closed"
    for key in ring.keys if budget.writes else ():
        grown = ring._replace(stored=add(ring.stored, key, 1))
        if may_grow and ring.credit > ring.held * (removed != "W12-saves"):
            yield f"save {key}", world.spend("writes").put(grown)
        if ring.held:
            yield f"save {key} under the hold", world.spend("writes").put(grown._replace(held=0))
        if ring.stored[key]:
            yield f"delete {key}", world.spend("writes").put(ring._replace(stored=add(ring.stored, key, -1)))
    if budget.holds and may_grow and ring.credit > 0:
        yield f"{name} holds a byte", world.spend("holds").put(ring._replace(held=1))
    for other in (it for it in world.rings if it is not ring):
        may_pay = ring.standing == CLOSED and removed != "W14-pay" and (other.keys[0] == 0 or removed == "W14-first")
        may_give = ring.standing == OPEN or may_pay
        if budget.gifts and may_give and ring.credit > ring.held * (removed != "W12-gifts"):
            yield f"{name} gives to ring {other.keys[0]}", world.spend("gifts").put(gift(ring, other, 1))
        yield f"ring {other.keys[0]} is shown to {name}", show(world, ring, other, removed)
    if world.old and world.old.keys[0] != ring.keys[0]:
        yield f"the old certificate is shown to {name}", show(world, ring, world.old, removed)


def split(world: World, ring: Ring, removed: str) -> World:
    half = max(ring.credit - ring.held, 0) // 2
    lower = ring._replace(keys=(1,), share=ring.share - half * (removed != "W13-halves"))
    credit = ring.credit if removed == "W13-halves" else half
    upper = Ring((2,), ring.stored, sum(ring.stored) + credit, ring.standing, ring.recount, ring.era)
    return world._replace(rings=(world.rings[0], lower, upper))


def recover(world: World, old: Ring, removed: str) -> World:
    world, ring = world._replace(sound_from=len(world.log)), old._replace(era=old.era + 1, held=0)
    if removed == ("W15-doubt" if ring.keys[0] else "W15-first"):
        return world._replace(sound_from=0).put(ring)
    if ring.keys[0] == 0:
        return begin_recount(world, ring, world.log[-1])
    return world.put(ring._replace(standing=IN_DOUBT))


def steps(world: World, removed: str) -> Iterator[Step]:
    yield from members_steps(world, removed)
    budget, old = world.budget, world.old
    for limit in (1, 2, 4) if budget.limits else ():
        yield f"the limit is set to {limit}", begin_recount(world.spend("limits"), world.rings[0], limit)
    for ring in world.rings:
        yield from writers_steps(world, ring, removed)
        if budget.splits and len(ring.keys) == 2:
            yield "ring 1 splits", split(world.spend("splits"), ring, removed)
        if budget.copies:
            yield f"ring {ring.keys[0]} certifies", world.spend("copies")._replace(old=ring)
        if budget.recoveries and old and old.keys == ring.keys:
            yield f"ring {ring.keys[0]} is recovered from then", recover(world.spend("recoveries"), old, removed)


def flaw(world: World, step: str, after: World, removed: str) -> str | None:
    rings, limit = after.rings, after.log[-1]
    if step.startswith("save"):
        ring = next(it for it in world.rings if int(step.split()[1]) in it.keys)
        # A ring that was not recovered itself goes on in its old recount until it hears of the next.
        is_bound = ring.recount >= world.sound_from or ring.era > 0
        if is_bound and after.size > world.log[ring.recount]:
            return OVER
    if any(ring.held > max(ring.credit, 0) for ring in rings):
        return HELD
    is_settled = all(ring.recount == rings[0].recount and ring.standing != IN_DOUBT for ring in rings)
    if is_settled and rings[0].standing == OPEN:
        counted_twice = sum(
            ring.stored[key] for ring in rings if ring.counted_keys for key in KEYS if key not in ring.counted_keys
        )
        moving = sum(max(one.given[to.keys[0]] - to.taken[one.keys[0]], 0) for one in rings for to in rings)
        if after.size + counted_twice + sum(ring.credit for ring in rings) + moving != limit:
            return SUM
    is_waiting = after.size <= limit and any(ring.standing != OPEN for ring in rings)
    if is_waiting and all(then == after for _, then in members_steps(after, removed)):
        return STALL
    return None


def search(scene: str, removed: str, wanted: str) -> tuple[int, list[str]]:
    """Returns the number of states, and a shortest run that ends in the wanted flaw, or else in any."""
    start = World(SCENES[scene])
    came_from: dict[World, Step | None] = {start: None}
    todo = deque([start])
    while todo:
        world = todo.popleft()
        for step, after in steps(world, removed):
            is_new = after not in came_from
            found = flaw(world, step, after, removed) if is_new or step.startswith("save") else None
            if found and wanted in ("", found):
                run = [found, step]
                while earlier := came_from[world]:
                    step, world = earlier
                    run.append(step)
                return len(came_from), run[::-1]
            if is_new and not found:
                came_from[after] = (step, world)
                todo.append(after)
    return len(came_from), []


def main() -> bool:
    if len(sys.argv) > 1:
        _, scene, wanted = REMOVALS[sys.argv[1]]
        print("\n".join(search(scene, sys.argv[1], wanted)[1]))
        return True
    jobs = [(scene, "", "") for scene in SCENES] + [(it[1], rule, it[2]) for rule, it in REMOVALS.items()]
    with Pool(4) as pool:
        results = pool.starmap(search, jobs, chunksize=1)
    passed = True
    for (scene, removed, wanted), (states, run) in zip(jobs, results, strict=True):
        passed &= bool(run) == bool(removed)
        if removed:
            print(f"{removed}: {f'{wanted} in {len(run) - 1} steps' if run else 'NO FLAW FOUND'}")
        else:
            print(f"{scene}: {'; '.join(run) or 'no flaw'} in {states:,} states")
    return passed


if __name__ == "__main__":
    sys.exit(not main())
