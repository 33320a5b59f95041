#!/usr/bin/env python3
"""An exhaustive model of what one file's versions count against a quota: rule W20 of docs/protocol.md.

    python3 spec/overlaps.py    checks the rule, and that each weakening of it fails

A version has up to three chunks, of two kinds at each place. A save may prove any part of the start that it shares with
the latest version, and any version may be dropped. Every kept chunk must count, and no drop may need room.
"""

import itertools
import sys
from collections.abc import Iterator
from typing import NamedTuple

VERSIONS = 3
CONTENTS = [chunks for length in range(4) for chunks in itertools.product(range(2), repeat=length)]

WEAKENINGS = {
    "W20-no-proof": "the ring takes the client's word for the shared start",
    "W20-keep": "a predecessor keeps its overlap when its successor is dropped",
    "W20-longer": "it gets the longer of the two starts",
    "W20-none": "it loses its overlap",
}


class Version(NamedTuple):
    chunks: tuple[int, ...]
    shared: int = 0


File = tuple[Version, ...]


def counted(file: File) -> int:
    return sum(len(version.chunks) - version.shared for version in file)


def saves(file: File, weakening: str) -> Iterator[File]:
    for chunks in CONTENTS if len(file) < VERSIONS else ():
        if not file:
            yield (Version(chunks),)
            continue
        old = file[-1].chunks
        for shared in range(len(old) + 1):
            if old[:shared] == chunks[:shared] or weakening == "W20-no-proof":
                yield (*file[:-1], Version(old, shared), Version(chunks))


def drops(file: File, weakening: str) -> Iterator[File]:
    yield file[1:]
    for at, (earlier, dropped) in enumerate(itertools.pairwise(file)):
        weakened = {"W20-keep": earlier.shared, "W20-longer": max(earlier.shared, dropped.shared), "W20-none": 0}
        shared = weakened.get(weakening, min(earlier.shared, dropped.shared))
        yield (*file[:at], Version(earlier.chunks, shared), *file[at + 2 :])


def search(weakening: str) -> tuple[int, str]:
    queue: list[File] = [()]
    known = set(queue)
    for file in queue:
        if counted(file) < len({chunk for version in file for chunk in enumerate(version.chunks)}):
            return len(known), "a kept chunk does not count"
        if any(counted(after) > counted(file) for after in drops(file, weakening)):
            return len(known), "a drop needs room"
        following = {*saves(file, weakening), *drops(file, weakening)}
        queue.extend(following - known)
        known |= following
    return len(known), ""


def main() -> None:
    failed = False
    for weakening, what in {"": "the rule", **WEAKENINGS}.items():
        states, flaw = search(weakening)
        print(f"{weakening or 'W20'}: {what}: {flaw or 'holds'}, {states} states")
        failed |= bool(flaw) != bool(weakening)
    sys.exit(failed)


if __name__ == "__main__":
    main()
