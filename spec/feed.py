#!/usr/bin/env python3
"""An exhaustive model of the feed of changes: rules Y1 and Y2 of docs/protocol.md.

    python3 spec/feed.py              checks the rules, and that each weakening of them misses a change
    python3 spec/feed.py --steps 5    searches further

There are three files, and a page has one. Between any two pages a ring may save a file, split, or be recovered from any
earlier header. The watcher may restart from its cursor on a machine with no floor, where a server can answer from any
older header. The property: each file's present version has been given, or a later round will give it.

The catalog's feed gives at least what this one does. Its reader does not stop at a recovery, but begins its stretch
again with no position, and so misses no more than a watcher that restarts.
"""

import argparse
import sys
from collections.abc import Iterator
from typing import NamedTuple

FILES = 3

WEAKENINGS = {
    "Y2-last-page": "the next position is that of the last page",
    "Y2-first-mark": "a position counts if the history has the first page's header",
    "Y2-one-position": "a stretch goes on into the next ring",
    "Y2-height-only": "a position counts if the header is as high",
    "Y2-late-reset": "a dropped position stays in the cursor until its stretch has been read again",
    "Y2-no-check": "a page counts whatever its header",
}


class Header(NamedTuple):
    path: tuple[int, ...]  # Its ancestors, and then itself.
    files: range
    born: tuple[int, ...]

    def descends_from(self, other: "Header") -> bool:
        return self.path[: len(other.path)] == other.path

    def version(self, file: int) -> tuple[int, ...]:
        """A version is named by the block that made it."""
        return self.path[: self.born[file]]


class Position(NamedTuple):
    height: int  # Of the first page's header.
    last: Header


class Stretch(NamedTuple):
    files: range
    since: Position | None
    position: Position


class State(NamedTuple):
    headers: tuple[Header, ...]
    tips: tuple[Header, ...]  # For each file.
    cursor: tuple[Position | None, ...]
    seen: tuple[frozenset[tuple[int, ...]], ...]  # The versions given since the file's last reset.
    file: int = 0
    stretch: Stretch | None = None


def ring_steps(state: State) -> Iterator[State]:
    def grow(*made: Header) -> State:
        new = tuple(it._replace(path=(*it.path, len(state.headers) + n)) for n, it in enumerate(made))
        tips = tuple(next((it for it in new if file in it.files), tip) for file, tip in enumerate(state.tips))
        return state._replace(headers=state.headers + new, tips=tips)

    for file, tip in enumerate(state.tips):
        yield grow(tip._replace(born=(*tip.born[:file], len(tip.path) + 1, *tip.born[file + 1 :])))
        if file > tip.files.start:
            yield grow(
                tip._replace(files=range(tip.files.start, file)), tip._replace(files=range(file, tip.files.stop))
            )
    # A watcher whose floor is dropped stops, and is started again from its cursor.
    yield from (grow(old)._replace(file=0, stretch=None) for old in state.headers if old not in state.tips)


def watcher_steps(state: State, weakening: str) -> Iterator[State]:
    yield state._replace(file=0, stretch=None)
    file, stretch = state.file, state.stretch
    for header in (it for it in state.headers if state.tips[file].descends_from(it)):
        if not stretch:
            yield read_page(state, begin_stretch(state, header, weakening), header, weakening)
        elif file in stretch.position.last.files and not header.descends_from(stretch.position.last):
            continue  # Floors rule this out.
        elif header.files == stretch.position.last.files or weakening == "Y2-one-position":
            yield read_page(state, stretch, header, weakening)
        else:
            done = range(stretch.files.start, file)
            yield state._replace(cursor=moved(state.cursor, done, stretch.position), stretch=None)


def begin_stretch(state: State, header: Header, weakening: str) -> Stretch:
    known = state.cursor[state.file]
    ring = range(FILES) if weakening == "Y2-one-position" else header.files
    end = next((n for n in range(state.file, ring.stop) if state.cursor[n] != known), ring.stop)
    if known:
        weakened = {"Y2-height-only": len(header.path) >= len(known.last.path), "Y2-no-check": True}
        known = known if weakened.get(weakening, header.descends_from(known.last)) else None
    return Stretch(range(state.file, end), known, Position(len(header.path), header))


def read_page(state: State, stretch: Stretch, header: Header, weakening: str) -> State:
    file, seen, cursor, position = state.file, list(state.seen), state.cursor, stretch.position
    if not stretch.since:
        seen[file] = frozenset({header.version(file)})
        cursor = cursor if weakening == "Y2-late-reset" else moved(cursor, stretch.files, None)
    elif header.born[file] > stretch.since.height:
        seen[file] |= {header.version(file)}
    if weakening != "Y2-first-mark":
        position = Position(len(header.path) if weakening == "Y2-last-page" else position.height, header)
    after = state._replace(seen=tuple(seen), file=(file + 1) % FILES)
    if file + 1 in stretch.files:
        return after._replace(cursor=cursor, stretch=stretch._replace(position=position))
    return after._replace(cursor=moved(cursor, stretch.files, position), stretch=None)


def moved(cursor: tuple[Position | None, ...], files: range, to: Position | None) -> tuple[Position | None, ...]:
    return tuple(to if file in files else old for file, old in enumerate(cursor))


def misses_a_change(state: State) -> bool:
    """Whether some file's present version was never given, and no later round would give it."""
    return any(
        tip.version(file) not in state.seen[file]
        and tip.born[file] <= position.height
        and (tip.descends_from(position.last) or file not in position.last.files)
        for file, (tip, position) in enumerate(zip(state.tips, state.cursor, strict=True))
        if position
    )


def search(steps: int, weakening: str) -> tuple[int, bool]:
    root = Header((0,), range(FILES), (1,) * FILES)
    start = State((root,), (root,) * FILES, (Position(1, root),) * FILES, (frozenset({(0,)}),) * FILES)
    known, queue = {start}, [start]
    for state in queue:
        if misses_a_change(state):
            return len(known), False
        following = {*watcher_steps(state, weakening), *(ring_steps(state) if len(state.headers) <= steps else ())}
        queue.extend(following - known)
        known |= following
    return len(known), True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--steps", type=int, default=3)
    steps, failed = parser.parse_args().steps, False
    for weakening, what in {"": "the rules", **WEAKENINGS}.items():
        states, holds = search(steps, weakening)
        print(f"{weakening or 'Y1, Y2'}: {what}: {'holds' if holds else 'misses a change'}, {states} states")
        failed |= holds == bool(weakening)
    sys.exit(failed)


if __name__ == "__main__":
    main()
