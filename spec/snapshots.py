"""Checks rules N1 to N5 and N7 of docs/protocol.md in every order of events, up to a number of steps.

The first scene is one file in one ring. It has saves, deletes, rollbacks, erasures, expiry in any order, snapshots,
several of these in one block, and a collector that walks meanwhile. The second scene is a project in several rings,
with a split, recoveries that lose any blocks, and readers who are shown any header of each ring's history. A move of a
ring's seats changes no state, so it is no step here. The last two scenes are a call that is cut short, and a read at a
time in a ring that has been recovered.

Each weakening drops one check, and must break a promise.
"""

import sys
from collections.abc import Callable, Hashable, Iterator
from typing import NamedTuple, TypeVar

World = TypeVar("World", bound=Hashable)


def explore(
    starts: list[World], steps: Callable[[World], Iterator[World]], breach: Callable[[World], str | None], depth: int
) -> tuple[int, str | None]:
    """How many states there are within this many steps, and the first breach."""
    seen, level = set(starts), starts
    for _ in range(depth):
        level, earlier = [], level
        for new in (new for world in earlier for new in steps(world) if new not in seen):
            if broken := breach(new):
                return len(seen), broken
            seen.add(new)
            level.append(new)
    return len(seen), None


def report(scene: str, run: Callable[[str], tuple[int, str | None]], weakenings: tuple[str, ...]) -> None:
    states, broken = run("")
    print(f"{scene}: {states} states, {broken or 'every promise holds'}")
    if broken:
        sys.exit(1)
    for weakening in weakenings:
        broken = run(weakening)[1]
        print(f"if {weakening}: {broken or 'NOTHING BREAKS'}")
        if not broken:
            sys.exit(1)


FILE_WEAKENINGS = (
    "expiry pins nothing",
    "a save that keeps no history pins nothing",
    "deletes are not pinned",
    "restorations are not pinned",
    "a restored version is judged like any other",
    "only the newest snapshot counts",
    "a version with no height is in no snapshot",
    "an erasure is never refused",
    "a rollback is never refused",
    "pins are walked first",
    "a gap in the counts is ignored",
    "a later pin does not end a version's span",
)


class Version(NamedTuple):
    number: int
    born: int
    content: int  # 0 for a delete.
    restores: int = 0
    last_current_as: int = 0  # The number of its last restoration, once that is replaced.


class File(NamedTuple):
    height: int = 1  # Of the block that is being executed.
    latest: Version | None = None
    history: frozenset[Version] = frozenset()
    pinned: frozenset[Version] = frozenset()
    snapshots: frozenset[int] = frozenset()
    # The content at the end of each earlier block, from height 0. Only the promises read it.
    truth: tuple[int, ...] = (0,)
    # How many sections the collector has walked, and what it has marked. None before it begins.
    walked: int = 0
    marked: frozenset[int] | None = None

    def kept(self) -> list[Version]:
        return sorted([*self.history, *self.pinned, *filter(None, [self.latest])])


def is_needed(file: File, version: Version, weakening: str) -> bool:
    """Rule N2: whether a snapshot lies between this version's birth and that of the next one which is kept."""
    others = file._replace(pinned=frozenset()) if weakening == "a later pin does not end a version's span" else file
    restoration = 0 if weakening == "a restored version is judged like any other" else version.last_current_as
    later = [it.born for it in others.kept() if it.number > max(version.number, restoration)] or [file.height]
    heights = sorted(file.snapshots)[-1:] if weakening == "only the newest snapshot counts" else file.snapshots
    if version.born == 0 and weakening == "a version with no height is in no snapshot":
        return False
    if version.content == 0 and weakening == "deletes are not pinned":
        return False
    return any(version.born <= it < later[0] for it in heights)


def drop(file: File, version: Version, weakening: str, may_pin: bool = True) -> File:
    pins = may_pin and is_needed(file, version, weakening)
    return file._replace(history=file.history - {version}, pinned=file.pinned | {version} if pins else file.pinned)


def write(file: File, is_save: bool, keeps_history: bool, weakening: str) -> File:
    old, number = file.latest, file.latest.number + 1 if file.latest else 1
    file = file._replace(latest=Version(number, file.height, number if is_save else 0))
    if file.marked is not None and is_save:
        file = file._replace(marked=file.marked | {number})
    if old is None:
        return file
    if old.restores:
        history = {it._replace(last_current_as=old.number) if it.number == old.restores else it for it in file.history}
        file = file._replace(history=frozenset(history))
        return drop(file, old, weakening, weakening != "restorations are not pinned")
    if keeps_history:
        return file._replace(history=file.history | {old})
    return drop(file, old, weakening, weakening != "a save that keeps no history pins nothing")


def file_steps(file: File, weakening: str) -> Iterator[File]:
    latest = file.latest
    ended = file._replace(height=file.height + 1, truth=(*file.truth, latest.content if latest else 0))
    yield ended
    yield from (it._replace(snapshots=file.snapshots | {file.height}) for it in (file, ended))
    yield from (file._replace(snapshots=file.snapshots - {it}) for it in file.snapshots)
    yield from (write(file, is_save, keeps, weakening) for is_save in (True, False) for keeps in (True, False))
    for pin in file.pinned:
        if not is_needed(file, pin, weakening):
            yield file._replace(pinned=file.pinned - {pin})
    current = {it for it in file.history if latest and it.number == latest.restores}
    for old in file.history - current:
        yield drop(file, old, weakening, weakening != "expiry pins nothing")
        if weakening == "an erasure is never refused" or not is_needed(file, old, weakening):
            yield drop(file, old, weakening, may_pin=False)
        assert latest
        is_held = any(is_needed(file, it, weakening) for it in (latest, *current))
        if old.number < (latest.restores or latest.number) and (not is_held or weakening.startswith("a rollback")):
            restoration = Version(latest.number + 1, file.height, old.content, old.number)
            yield file._replace(latest=restoration, history=file.history - current)
    sections = [frozenset(filter(None, [latest])), file.history, file.pinned]
    if file.walked < len(sections):
        section = sections[file.walked - (weakening == "pins are walked first")]
        marked = (file.marked or frozenset()) | {it.content for it in section}
        yield file._replace(walked=file.walked + 1, marked=marked)


def file_breach(file: File, weakening: str) -> str | None:
    kept = file.kept()
    for height, content in enumerate(file.truth):
        found = max((it for it in kept if it.born <= height), default=Version(0, 0, 0))
        if height in file.snapshots and found.content != content:
            return "a snapshot changed"
        # Rule N5, with one time for each block.
        successor = min((it.number for it in kept if it.born > height), default=found.number + 1)
        if found.content != content and (successor == found.number + 1 or weakening.startswith("a gap")):
            return "a read at a time gave another version"
    if file.marked is not None:
        ahead = [{file.latest}, file.history, file.pinned]
        ahead = [ahead[-1], *ahead[:-1]] if weakening == "pins are walked first" else ahead
        safe = file.marked | {0} | {it.content for section in ahead[file.walked :] for it in section if it}
        if any(file.truth[it] not in safe for it in file.snapshots if it < file.height):
            return "the collector takes a snapshot's bytes"
    counted = [it.content for it in kept if it.content and not it.restores]
    if any(counted.count(file.truth[it]) != 1 for it in file.snapshots if it < file.height and file.truth[it]):
        return "a snapshot's bytes do not count exactly once"
    wanted = {0} | {file.truth[it] for it in file.snapshots if it < file.height}
    if any(is_needed(file, it, weakening) for it in file.pinned if not it.last_current_as and it.content not in wanted):
        return "a version is held that no snapshot has"
    return None


def one_file(weakening: str) -> tuple[int, str | None]:
    from_first_rules = File(latest=Version(2, 0, 2), history=frozenset({Version(1, 0, 1)}), truth=(2,))
    return explore(
        [File(), from_first_rules], lambda it: file_steps(it, weakening), lambda it: file_breach(it, weakening), 6
    )


RING_WEAKENINGS = (
    "a request names no eras",
    "only the first ring checks its era",
    "a read goes by the name alone",
    "a name may be used again",
    "a child ring begins at the log's start",
    "writes since the snapshot are not looked for",
)


class Take(NamedTuple):
    """A request for the one name. With no eras it is a removal."""

    id: int
    eras: tuple[int, ...] = ()


class Part(NamedTuple):
    """What a header of one ring shows."""

    content: int = 0
    snapshot: int = 0  # The id of the request that took it.
    shows: int = 0
    is_name_used: bool = False
    log: tuple[Take, ...] = ()  # In a later ring, the entries that it has passed.


class Ring(NamedTuple):
    era: int = 0
    headers: tuple[Part, ...] = (Part(),)


class Project(NamedTuple):
    rings: tuple[Ring, ...] = (Ring(), Ring())
    requests: tuple[Take, ...] = ()
    # Only the promises read these: each id, ring and content that was ever certified, and the contents at each instant.
    shown: frozenset[tuple[int, int, int]] = frozenset()
    instants: tuple[tuple[int, ...], ...] = ((0, 0),)


def apply(project: Project, index: int, take: Take, weakening: str) -> Project:
    ring = project.rings[index]
    part = ring.headers[-1]._replace(log=(*ring.headers[-1].log, take))
    if not take.eras:
        return certify(project, index, part._replace(snapshot=0))
    skips_era = weakening == "a request names no eras" or (index > 0 and weakening.startswith("only the first"))
    is_refused = take.eras[min(index, len(take.eras) - 1)] != ring.era and not skips_era
    if index == 0 and (is_refused or part.snapshot or (part.is_name_used and weakening != "a name may be used again")):
        return project
    taken = part._replace(snapshot=take.id, shows=part.content, is_name_used=True)
    return certify(project, index, part if is_refused else taken)


def certify(project: Project, index: int, part: Part) -> Project:
    ring = project.rings[index]
    shown = project.shown | {(part.snapshot, index, part.shows)} if part.snapshot else project.shown
    return with_ring(project, index, ring._replace(headers=(*ring.headers, part)))._replace(shown=shown)


def with_ring(project: Project, index: int, ring: Ring) -> Project:
    rings = (*project.rings[:index], ring, *project.rings[index + 1 :])
    now = tuple(it.headers[-1].content for it in rings)
    instants = project.instants if now == project.instants[-1] else (*project.instants, now)
    return project._replace(rings=rings, instants=instants)


def ring_steps(project: Project, weakening: str) -> Iterator[Project]:
    rings, log = project.rings, project.rings[0].headers[-1].log
    new = Take(len(project.requests) + 1, tuple(it.era for it in rings))
    for take in (new, Take(new.id)):
        if bool(take.eras) != bool(rings[0].headers[-1].snapshot):
            yield apply(project._replace(requests=(*project.requests, take)), 0, take, weakening)
    # Anyone can submit a request again once a recovery has lost its outcome.
    yield from (apply(project, 0, it, weakening) for it in project.requests if it not in log)
    for index, ring in enumerate(rings):
        part = ring.headers[-1]
        yield certify(project, index, part._replace(content=len(project.instants)))
        if entry := next((it for it in log if it not in part.log), None):
            yield apply(project, index, entry, weakening)
        if ring.era == 0:
            yield from (with_ring(project, index, Ring(1, ring.headers[:it])) for it in range(1, len(ring.headers)))
    if len(rings) == len(Project().rings):
        part = rings[1].headers[-1]
        part = part._replace(log=()) if weakening == "a child ring begins at the log's start" else part
        instants = tuple((*it, it[1]) for it in project.instants)
        yield certify(project._replace(rings=(*rings, Ring(rings[1].era, ())), instants=instants), 2, part)


def ring_breach(project: Project, weakening: str) -> str | None:
    first = project.rings[0]
    if len({it[:2] for it in project.shown}) < len(project.shown):
        return "a snapshot changed"
    ids = {it.snapshot for it in first.headers} - {0}
    if len(ids) > 1:
        return "an old header shows another snapshot under the name"
    for wanted in ids:
        parts = (part for ring in project.rings for part in ring.headers if part.snapshot)
        taken = (it for it in parts if it.snapshot == wanted or weakening == "a read goes by the name alone")
        if any(it.snapshot != wanted for it in taken):
            return "a read mixes two snapshots"
    tips = [ring.headers[-1] for ring in project.rings]
    is_whole = all(it.snapshot == tips[0].snapshot != 0 for it in tips)
    is_quiet = all(it.content == it.shows for it in tips) or weakening.startswith("writes since")
    if is_whole and is_quiet and tuple(it.shows for it in tips) not in project.instants:
        return "a snapshot is called one instant, and is not"
    return None


def several_rings(weakening: str) -> tuple[int, str | None]:
    return explore([Project()], lambda it: ring_steps(it, weakening), lambda it: ring_breach(it, weakening), 6)


class Taking(NamedTuple):
    """A call that has had the first ring take a snapshot, and a later ring that follows in its own time."""

    has_ended: bool = False
    has_later_save: bool = False  # Whether the later ring has a save that began after the call ended.
    part_has_it: bool | None = None
    is_signed: bool = False  # The confirmation, which may apply at any later time.
    is_confirmed: bool = False


def taking_steps(it: Taking, weakening: str) -> Iterator[Taking]:
    yield it._replace(has_ended=True, has_later_save=it.has_ended)
    yield it._replace(is_confirmed=it.is_signed)
    if it.part_has_it is None:
        yield it._replace(part_has_it=it.has_later_save)
    if (it.part_has_it is not None or weakening == "a call confirms before it has seen every part") and (
        not it.has_ended or weakening == "a later call confirms"
    ):
        yield it._replace(is_signed=True)


def cut_short(weakening: str) -> tuple[int, str | None]:
    def breach(it: Taking) -> str | None:
        is_read = it.is_confirmed or weakening == "an unconfirmed part is read"
        return "a snapshot has a save from after its call" if is_read and it.part_has_it else None

    return explore([Taking()], lambda it: taking_steps(it, weakening), breach, 6)


TAKING_WEAKENINGS = (
    "an unconfirmed part is read",
    "a later call confirms",
    "a call confirms before it has seen every part",
)

LOSS_WEAKENINGS = (
    "a recovery notes no times",
    "the noted times end at the order",
    "only the last recovery's times are kept",
)


class Block(NamedTuple):
    time: int
    content: int
    lost: tuple[range, ...] = ()


class Timeline(NamedTuple):
    """One file. The members that a recovery leaves out may save until its first header."""

    now: int = 1
    blocks: tuple[Block, ...] = (Block(0, 0),)
    order: tuple[int, int] | None = None  # When it was signed, and how many blocks it keeps.
    truth: tuple[int, ...] = (0,)  # What a fresh read gave at each time. Only the promise reads it.


def timeline_steps(it: Timeline, weakening: str) -> Iterator[Timeline]:
    def after(blocks: tuple[Block, ...], content: int, lost: tuple[range, ...]) -> Timeline:
        return Timeline(it.now + 1, (*blocks, Block(it.now, content, lost)), it.order, (*it.truth, content))

    yield from (after(it.blocks, content, it.blocks[-1].lost) for content in (it.blocks[-1].content, it.now))
    if it.order is None:
        yield from (it._replace(order=(it.now, kept + 1)) for kept in range(len(it.blocks)))
        return
    signed, kept = it.order
    last = it.blocks[kept - 1]
    end = {"a recovery notes no times": 0, "the noted times end at the order": signed}.get(weakening, it.now)
    earlier = () if weakening == "only the last recovery's times are kept" else last.lost
    yield after(it.blocks[:kept], last.content, (*earlier, range(last.time + 1, end)))._replace(order=None)


def lost_times(weakening: str) -> tuple[int, str | None]:
    def breach(it: Timeline) -> str | None:
        for time, content in enumerate(it.truth):
            found = max(block for block in it.blocks if block.time <= time)
            is_refused = any(time in times for times in it.blocks[-1].lost)
            if found.content != content and not is_refused:
                return "a read at a time gave another version"
            if found.time == time and is_refused:
                return "the time of a block that was kept cannot be read"
        return None

    return explore([Timeline()], lambda it: timeline_steps(it, weakening), breach, 8)


if __name__ == "__main__":
    report("one file", one_file, FILE_WEAKENINGS)
    report("several rings", several_rings, RING_WEAKENINGS)
    report("a call that is cut short", cut_short, TAKING_WEAKENINGS)
    report("lost times", lost_times, LOSS_WEAKENINGS)
