#!/usr/bin/env python3
"""An exhaustive model of eras, terms and floors: rules T1 to T5 of docs/protocol.md.

    python3 spec/history.py              checks the rules, and that each weakening of them breaks a property
    python3 spec/history.py --steps 6    searches further

It takes agreement for granted, and builds every tree of headers that a few steps can make. Each header saves every file
of its range once. A step extends a header under its leader or a new one, splits the ring, puts all its disks back to
any header, or recovers it from any header. Every branch may go on. So it covers orders that lose saves, dropped
handovers and splits, rival orders, and members that resume behind a partition.

It assumes that no two recoveries which know nothing of each other are planned in one minute.
"""

import argparse
import sys
from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

WEAKENINGS = {
    "T1-no-era": "a recovery keeps the era",
    "T1-no-date": "an era is one more than the era that it goes on from",
    "T3-by-view": "a term is named by its era, view and range, and not by its first header",
    "T3-no-gap": "a leader whose disk was put back goes on in its term",
    "T4-height-only": "a floor is only an era and a height",
    "T4-any-height": "a floor passes if its term is listed at all",
    "T4-own-ring": "a floor counts only in the ring that it was seen in",
    "T4-keep-highest": "floors merge with no proof, and the higher stays",
    "T4-whole-range": "a proof in one half of a split drops a floor for both halves",
    "T5-no-era": "the verdict ignores eras",
    "T5-no-fresh": "a header that is not higher than the floor is always only old",
    "T5-any-answer": "a header of the floor's era shows a loss without being fresh",
}

TAKE, OLD, LOST = "take", "old", "lost"


class Header(NamedTuple):
    path: tuple[int, ...] = (0,)  # Its ancestors, and then itself.
    keys: str = "lh"
    era: int = 0
    view: int = 0
    terms: tuple[object, ...] = (0,)  # The term of each header of `path`, which its state lists.
    restores: int = 0

    @property
    def height(self) -> int:
        return len(self.path)

    def descends_from(self, other: "Header") -> bool:
        return self.path[: other.height] == other.path


class Floor(NamedTuple):
    keys: str
    seen: Header  # The client keeps only its era, term and height.


Tree = list[Header]


def steps(tree: Tree, weak: str | None) -> Iterator[tuple[str, Tree]]:
    def child(parent: Header, changed: Header, name: int = len(tree), begins_term: bool = True) -> Header:
        term = (changed.era, changed.view, changed.keys) if weak == "T3-by-view" else name
        return changed._replace(
            path=(*parent.path, name), terms=(*parent.terms, term if begins_term else parent.terms[-1])
        )

    for h in tree:
        if any(it.path[:-1] == h.path and it.era == h.era for it in tree):
            restored = h._replace(view=h.view + 1, restores=h.restores + 1)
            yield "restore", [child(h, restored, begins_term=weak != "T3-no-gap")]
        else:
            yield "save", [child(h, h, begins_term=False)]
            yield "new leader", [child(h, h._replace(view=h.view + 1))]
            if len(h.keys) == 2:
                yield "split", [child(h, h._replace(keys="l")), child(h, h._replace(keys="h"), len(tree) + 1)]
        era = {"T1-no-era": h.era, "T1-no-date": h.era + 1}.get(weak or "", len(tree))
        yield "recover", [child(h, h._replace(era=era, view=0))]


def holds(h: Header, floor: Header, weak: str | None) -> bool:
    """What the proof of the list of terms shows."""
    if weak == "T4-height-only":
        return h.height >= floor.height
    if weak == "T4-any-height":
        return floor.terms[-1] in h.terms and h.height >= floor.height
    return h.height >= floor.height and h.terms[floor.height - 1] == floor.terms[-1]


def verdict(floor: Header, h: Header, is_fresh: bool, weak: str | None) -> str:
    if weak == "T4-own-ring" and floor.keys == "h" != h.keys:
        return TAKE
    if holds(h, floor, weak):
        return TAKE
    if h.era != floor.era and weak != "T5-no-era":
        return LOST if h.era > floor.era else OLD
    if weak == "T5-no-fresh" and h.height < floor.height:
        return OLD
    return LOST if is_fresh or weak == "T5-any-answer" else OLD


def raised(floors: list[Floor], h: Header, weak: str | None) -> list[Floor]:
    """The floors once the user has seen `h`, as after a save, which no floor holds back."""
    if weak == "T4-keep-highest":
        return [max([*floors, Floor(h.keys, h)], key=lambda it: (it.seen.era, it.seen.height))]

    def rest(floor: Floor) -> str:
        if not holds(h, floor.seen, weak):
            return floor.keys
        return (
            ""
            if weak == "T4-whole-range" and set(floor.keys) & set(h.keys)
            else "".join(k for k in floor.keys if k not in h.keys)
        )

    return [Floor(rest(it), it.seen) for it in floors if rest(it)] + [Floor(h.keys, h)]


def flaw_in_pair(tree: Tree, floor: Header, h: Header, weak: str | None) -> str | None:
    if (floor.era, floor.height) == (h.era, h.height) and not floor.restores and not h.restores:
        return "one number names two contents, and no disk was put back"
    is_newest = not any(it != h and it.era == h.era and it.descends_from(h) for it in tree)
    # A fresh answer is the last header of its branch.
    for is_fresh in {False, is_newest}:
        said = verdict(floor, h, is_fresh, weak)
        if (said == TAKE) != h.descends_from(floor):
            return f"the client says '{said}' of {h.path}, and has seen {floor.path}"
        if said == LOST and (h.era < floor.era or h.era == floor.era and not is_fresh):
            return f"a replay of {h.path} makes the client report that {floor.path} is lost"
        if said == OLD and (h.era > floor.era or h.era == floor.era and is_fresh):
            return f"the client is not told by {h.path} that {floor.path} is lost"
    return None


def flaw_in_merge(seen: tuple[Header, Header], h: Header, weak: str | None) -> str | None:
    floors = raised([Floor(seen[0].keys, seen[0])], seen[1], weak)
    passes = all(holds(h, it.seen, weak) for it in floors if set(it.keys) & set(h.keys))
    if passes and not all(h.descends_from(it) for it in seen if set(it.keys) & set(h.keys)):
        return f"after {seen[0].path} and {seen[1].path}, the client takes {h.path}"
    return None


def flaws(tree: Tree, new: Tree, weak: str | None) -> Iterator[str | None]:
    for a, b in product(new, tree):
        if a != b and set(a.keys) & set(b.keys):
            yield flaw_in_pair(tree, a, b, weak)
            yield flaw_in_pair(tree, b, a, weak)
        for c in tree:
            yield from (flaw_in_merge((a, b), c, weak), flaw_in_merge((b, a), c, weak), flaw_in_merge((b, c), a, weak))


def search(tree: Tree, run: tuple[str, ...], left: int, weak: str | None) -> Iterator[str | None]:
    """Yields once for each tree: the run that leads to it if it has a flaw, and otherwise None."""
    for step, new in steps(tree, weak) if left else ():
        longer, text = tree + new, (*run, f"{step} after {new[0].path[-2]}")
        why = next(filter(None, flaws(longer, new, weak)), None)
        yield why and f"{'; '.join(text)}: {why}"
        yield from search(longer, text, left - 1, weak)


def main() -> int:
    parser = argparse.ArgumentParser(description="An exhaustive model of eras, terms and floors.")
    parser.add_argument("--steps", type=int, default=4)
    most = parser.parse_args().steps
    results = list(search([Header()], (), most, None))
    flaw = next(filter(None, results), None)
    print(f"every rule: {flaw or 'no flaw'} in {len(results):,} trees of up to {most} steps")
    failed = flaw is not None
    for name, change in WEAKENINGS.items():
        run = next(filter(None, (it for n in range(1, most + 1) for it in search([Header()], (), n, name))), None)
        print(f"{name}: if {change}: {run or 'NO FLAW FOUND'}")
        failed |= run is None
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
