"""Checks rules U1 to U4 of docs/protocol.md in every order of events, for a folder with two names.

Two publishers each want one set of files there, and may stop anywhere. Meanwhile one of these happens: a plain save, a
split between the names, a recovery to any earlier state, or a walk of the collector. A request may apply again once a
recovery has lost it. Each weakening drops one check, and must break a promise.
"""

from collections.abc import Iterator
from typing import NamedTuple

from snapshots import explore, report

Files = tuple[int, ...]  # Each name's content, or 0.
WANTED: tuple[Files, ...] = ((1, 0), (0, 2))
SAVED = 3
WEAKENINGS = (
    "only a change of a staged name is a conflict",
    "the listing may come before the beginning",
    "the count is not checked",
    "the era is not checked",
    "the range is not checked",
    "staged files are walked last",
)


class Ring(NamedTuple):
    files: Files
    # Each publisher's staged names and contents, or None if she has no open publication.
    staged: tuple[frozenset[tuple[int, int]] | None, ...] = (None, None)
    begun: frozenset[int] = frozenset()


class Publisher(NamedTuple):
    era: int | None = None
    plan: frozenset[tuple[int, int]] | None = None


class World(NamedTuple):
    ring: Ring
    publishers: tuple[Publisher, ...] = (Publisher(), Publisher())
    era: int = 0
    backup: Ring | None = None
    is_split: bool = False
    has_had_event: bool = False
    # What the collector marked in its first section, or has been told of since. None unless it is between sections.
    marked: frozenset[int] | None = None
    broken: str | None = None


def with_staged(ring: Ring, who: int, staged: frozenset[tuple[int, int]] | None) -> Ring:
    return ring._replace(staged=(*ring.staged[:who], staged, *ring.staged[who + 1 :]))


def write(world: World, changes: dict[int, int], weakening: str) -> World:
    """Rule U2: a write in the folder ends every open publication."""
    ring = world.ring._replace(files=tuple(changes.get(name, it) for name, it in enumerate(world.ring.files)))
    for who, publisher in enumerate(world.publishers):
        if not weakening.startswith("only a change") or changes.keys() & dict(publisher.plan or ()).keys():
            ring = with_staged(ring, who, None)
    return world._replace(ring=ring)


def told(world: World, content: int) -> World:
    """The collector spares new content, for its lease or because a block carries it."""
    return world if world.marked is None else world._replace(marked=world.marked | {content})


def publisher_steps(world: World, who: int, weakening: str) -> Iterator[World]:
    ring, me, staged = world.ring, world.publishers[who], world.ring.staged[who]

    def becomes(publisher: Publisher) -> World:
        return world._replace(publishers=(*world.publishers[:who], publisher, *world.publishers[who + 1 :]))

    if who not in ring.begun:
        begun = with_staged(ring, who, frozenset())._replace(begun=ring.begun | {who})
        yield becomes(me._replace(era=world.era if me.era is None else me.era))._replace(ring=begun)
    if me.plan is None and (me.era is not None or weakening == "the listing may come before the beginning"):
        yield becomes(me._replace(plan=frozenset(enumerate(WANTED[who])) - frozenset(enumerate(ring.files))))
    if me.plan is None or staged is None:
        return
    for change in me.plan - staged:
        yield told(world, change[1])._replace(ring=with_staged(ring, who, staged | {change}))
    checks = {"count": len(staged) == len(me.plan), "era": me.era == world.era, "range": not world.is_split}
    if all(holds or weakening == f"the {check} is not checked" for check, holds in checks.items()):
        done = write(world, {name: it for name, it in staged if name == 0 or not world.is_split}, weakening)
        broken = None if done.ring.files == WANTED[who] else "the folder is not the set that was published"
        yield done._replace(ring=with_staged(done.ring, who, None), broken=broken)


def steps(world: World, weakening: str) -> Iterator[World]:
    for who in range(len(WANTED)):
        yield from publisher_steps(world, who, weakening)
    sections = [frozenset(it for staged in world.ring.staged for _, it in staged or ()), frozenset(world.ring.files)]
    first, last = reversed(sections) if weakening == "staged files are walked last" else sections
    if not world.has_had_event:
        once = world._replace(has_had_event=True)
        yield from (write(once, {name: SAVED}, weakening) for name in range(len(world.ring.files)))
        yield from (once._replace(is_split=True), once._replace(backup=world.ring), once._replace(marked=first))
    if world.backup:
        yield world._replace(ring=world.backup, backup=None, era=1)
    if world.marked is not None and not set(world.ring.files) <= world.marked | last | {0}:
        yield world._replace(broken="the collector takes a published file's bytes")


def run(weakening: str) -> tuple[int, str | None]:
    starts = [World(Ring(files)) for files in ((0, 0), (4, 5))]
    return explore(starts, lambda it: steps(it, weakening), lambda it: it.broken, depth=100)


if __name__ == "__main__":
    report("two publishers", run, WEAKENINGS)
