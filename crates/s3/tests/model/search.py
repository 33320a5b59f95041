"""Linearizability: is there one order of a key's steps that agrees with their times and their answers?

This is Lowe's just-in-time search. It keeps every way in which the record so far can be explained, and applies a step
only when some step's end forces a choice.
"""

from collections import defaultdict, deque
from typing import Callable, NamedTuple


class Step(NamedTuple):
    call: dict
    apply: Callable  # The states that may follow a state, given the call's answer.
    is_read: bool
    is_unknown: bool = False  # It applies once, at any time after its start, or never.
    kind: str = ""  # Unknown steps of one kind do the same.
    bears_on: Callable = lambda call: True  # False if the step and that call give the same result in either order.


class Ways:
    """The ways to explain the steps so far. Each is a state, the open steps that have applied, and the unknown steps that have applied."""

    def __init__(self):
        self.unknowns = defaultdict(list)

    def add(self, state, done, used):
        """A way that has only used more unknown steps than another explains nothing more."""
        others = self.unknowns[state, done]
        if any(other <= used for other in others):
            return False
        others[:] = [other for other in others if not used <= other] + [used]
        return True

    def __iter__(self):
        return ((state, done, used) for (state, done), all in self.unknowns.items() for used in all)


def first_unexplained(state, steps):
    """The first step that no order explains, and some states that it could have met. None if there is none."""
    starts = [(step.call["start"], False, at) for at, step in enumerate(steps)]
    ends = [(step.call["end"], True, at) for at, step in enumerate(steps) if not step.is_unknown]
    ways, started = [(state, frozenset(), frozenset())], set()
    for _, is_end, at in sorted(starts + ends):
        if not is_end:
            started.add(at)
            continue
        if not (after := list(apply_until(at, ways, steps, started))):
            return steps[at], [way[0] for way in ways[:3]]
        ways = after
        started.remove(at)
    return None


def apply_until(ending, ways, steps, started):
    """The ways in which the step `ending` has applied."""
    reads = {at for at in started if steps[at].is_read}
    calls = [steps[at].call for at in started if not steps[at].is_unknown]
    unknown = [at for at in sorted(started) if steps[at].is_unknown and any(map(steps[at].bears_on, calls))]
    writes = [at for at in started - reads if not steps[at].is_unknown]

    def after_an_unknown(state, done, used):
        for at in {steps[at].kind: at for at in reversed(unknown) if at not in used}.values():
            yield from ((after, done, used | {at}) for after in steps[at].apply(state))

    queue, seen, found = deque(ways), Ways(), Ways()
    while queue:
        state, done, used = queue.popleft()
        # A read changes nothing, so it is never wrong to apply it as soon as it fits.
        done |= {at for at in reads - done if steps[at].apply(state)}
        if ending in done:
            found.add(state, done - {ending}, used)
        elif seen.add(state, done, used):
            queue.extend((after, done | {at}, used) for at in writes if at not in done for after in steps[at].apply(state))
            queue.extend(after_an_unknown(state, done, used))
    ways = set(found)
    # A way that another can still reach by an unknown step explains nothing more.
    return ways - {later for way in ways for later in after_an_unknown(*way)} if len(ways) > 1 else ways
