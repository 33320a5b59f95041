#!/usr/bin/env python3
"""An exhaustive model of the rules in docs/protocol.md, for a ring of four.

    python3 spec/model.py                  checks the rules, and that removing any one of them breaks a property
    python3 spec/model.py V3-by-view       removes one rule, and prints a run that goes wrong
    python3 spec/model.py --views 4        searches further

Three members are honest. The fourth lies: it leads every view, signs anything, and decides which messages arrive. So
a quorum is any two honest members and the liar, and the model has no messages, only the votes that exist.

A header is a string, and its ancestors are its prefixes. The epoch starts at "", which has the children "a" and "b".
Each check runs twice, once with "b" as a handover. "b+" then stands for whatever the next epoch saves.

Views are explored one after another, since a member's steps in a view depend only on that view and earlier ones.
"What is checked" in docs/protocol.md lists what the model leaves out.
"""

import argparse
import sys
from functools import cache
from itertools import combinations, product
from multiprocessing import Pool
from typing import NamedTuple

FORK, STALE, LOSS, STALL = "fork", "stale fresh read", "lost save", "stall"

# What each removal changes, and the property that must then fail.
REMOVALS = {
    "H4-keep-blocks": ("a view change drops the blocks above a member's lock", STALL),
    "P1-one-chain": ("a member prepares any descendant of its view's base", FORK),
    "P1-no-ancestors": ("a member may also prepare an ancestor of its view's base", FORK),
    "P2-prepared": ("the tip may move to a header that is not prepared", FORK),
    "P2-as-high": ("the tip may move down to a prepared header", FORK),
    "C1-holds-chain": ("a member commits a header whose blocks it lacks", LOSS),
    "C1-current-view": ("a member commits in a view that it has left", FORK),
    "C2-lock": ("a commit vote does not raise the lock", FORK),
    "D1-sync-first": ("a vote leaves before its sync, so a crash takes the tip back", FORK),
    "V2-names-view": ("a VIEW-CHANGE for an earlier view counts again", FORK),
    "V3-quorum": ("a NEW-VIEW needs only 2f statements", FORK),
    "V3-highest": ("the base may be any of the locks", FORK),
    "V3-by-view": ("locks are ranked by height first", FORK),
    "V3-proof": ("the base needs no proof that it was prepared", FORK),
    "R3-new-key": ("a member that lost its log votes on under the old key", FORK),
    "Q3-attest-lock": ("a member attests its last certificate, and not its lock", STALE),
    "Q3-nonce": ("an attestation from before the read counts", STALE),
    "Q4-quorum": ("a fresh read needs only 2f attestations", STALE),
    "Q4-no-handover": ("a handover's certificate counts as fresh", STALE),
    "E1-last-header": ("a handover can be extended in its own epoch", FORK),
    "E2-vote-again": ("a view never votes for its base", STALL),
    "E4-erase-late": ("a member erases its key as soon as it commits a handover", STALL),
    "F1-fence": ("the survivors go on voting after a recovery", LOSS),
    "F2-next-epoch": ("a fence ends at a handover", LOSS),
    "F3-prepared": ("a recovery takes the highest certificate that the survivors know", LOSS),
}

START, HANDOVER, NEXT_EPOCH = "", "b", "b+"


class VoteTarget(NamedTuple):
    """A header in one view. Vote targets sort by position: by view, and then by height."""

    view: int
    height: int
    header: str

    @property
    def position(self):
        return self.view, self.height

    def __repr__(self):
        return f"{self.header}@{self.view}" if self.header else "nothing"


NO_LOCK = VoteTarget(-1, 0, START)


class Member(NamedTuple):
    """An honest member between two views."""

    lock: VoteTarget = NO_LOCK
    held_lock: VoteTarget = NO_LOCK
    # "voting", "fenced", "lost", or "keyless".
    status: str = "voting"


class Voter(NamedTuple):
    """An honest member within one view. Until it has begun the view, it has no base and no tip."""

    base: tuple = ()
    tip: tuple = ()
    votes: tuple = ()


class State(NamedTuple):
    members: tuple = (Member(),) * 3
    prepared: frozenset = frozenset()
    certified: frozenset = frozenset()
    # For each saved header, the lowest position that a fresh read which began after the save could be held to.
    reads: frozenset = frozenset()
    # The header that a recovery goes on from.
    recovered: str | None = None


def descends(header, ancestor):
    return header.startswith(ancestor)


def conflict(one, other):
    return not descends(one, other) and not descends(other, one)


class Model:
    def __init__(self, removed, has_handover):
        self.removed, self.has_handover = removed, has_handover
        self.headers = ["a", "b", "aa", "ab"]
        if not has_handover or not self.keeps("E1-last-header"):
            self.headers += ["ba", "bb"]

    def keeps(self, rule):
        assert rule in REMOVALS, rule
        return rule != self.removed

    def is_handover(self, header):
        return self.has_handover and header == HANDOVER

    # The view change: rules V2 and V3.

    def rank(self, lock):
        return lock.position if self.keeps("V3-by-view") else (lock.height, lock.view)

    def bases(self, state, view):
        """Every base that some valid NEW-VIEW names. The liar may show each member a different one."""
        if view == 0:
            return frozenset([START])
        honest = [member.lock for member in state.members if member.status == "voting"]
        if not self.keeps("V2-names-view") and view > 1:
            # The statements for view 1, which were made with no lock if view 0 prepared nothing.
            if all(target.view > 0 for target in state.prepared):
                honest += [NO_LOCK] * 2
        lies = {NO_LOCK, *state.prepared}
        if not self.keeps("V3-proof"):
            lies |= {VoteTarget(view - 1, len(header), header) for header in self.headers}
        bases = set()
        for locks, lie in product(combinations(honest, 2 if self.keeps("V3-quorum") else 1), lies):
            locks += (lie,)
            highest = max(map(self.rank, locks))
            bases |= {lock.header for lock in locks if self.rank(lock) == highest or not self.keeps("V3-highest")}
        return frozenset(bases)

    # Preparing: rules P1, P2, D1 and E2.

    def may_prepare(self, voter, header):
        (base,), (tip,) = voter.base, voter.tip
        if header in voter.votes:
            return False
        if header == tip:
            # The code does this only for a handover. Allowing it for any base checks more, with shorter chains.
            return not voter.votes and self.keeps("E2-vote-again")
        if descends(base, header) and not self.keeps("P1-no-ancestors"):
            return True
        return descends(header, tip if self.keeps("P1-one-chain") else base)

    def steps(self, voter, bases, prepared):
        """What one member can do next within a view."""
        if not voter.tip:
            yield from (Voter((header,), (header,)) for header in bases | prepared)
            return
        for header in self.headers:
            if self.may_prepare(voter, header):
                yield voter._replace(tip=(header,), votes=tuple(sorted(voter.votes + (header,))))
            is_prepared = header in prepared or not self.keeps("P2-prepared")
            if is_prepared and (len(header) >= len(voter.tip[0]) or not self.keeps("P2-as-high")):
                yield voter._replace(tip=(header,))
        if not self.keeps("D1-sync-first"):
            yield voter._replace(tip=voter.base)

    @cache
    def preparable(self, bases, voters):
        """The sets of headers that one view can prepare, over every order of the members' steps.

        Only the largest sets are returned, because the liar need not show a quorum that it has.
        """
        first = (Voter(),) * voters
        seen, unexplored, outcomes = {first}, [first], set()
        while unexplored:
            view = unexplored.pop()
            prepared = frozenset(header for header in self.headers if sum(header in it.votes for it in view) >= 2)
            outcomes.add(prepared)
            for index, voter in enumerate(view):
                for after in self.steps(voter, bases, prepared):
                    successor = tuple(sorted(view[:index] + (after,) + view[index + 1 :]))
                    if successor not in seen:
                        seen.add(successor)
                        unexplored.append(successor)
        largest = [one for one in outcomes if not any(one < other for other in outcomes)]
        return sorted({(), *(tuple(sorted(headers)) for headers in largest)})

    # Committing: rules C1, C2 and E4.

    def commits(self, member, targets):
        """Each choice of commit votes in a view, with the member that it leaves."""
        for count in range(len(targets) + 1 if member.status == "voting" else 1):
            for votes in combinations(targets, count):
                lock = max((member.lock, *votes), key=self.rank)
                erases = not self.keeps("E4-erase-late") and any(self.is_handover(it.header) for it in votes)
                yield votes, Member(
                    lock if self.keeps("C2-lock") else member.lock,
                    max((member.held_lock, *votes)) if self.keeps("C1-holds-chain") else member.held_lock,
                    "keyless" if erases else member.status,
                )

    def run_view(self, state, view):
        voters = sum(member.status == "voting" for member in state.members)
        for headers in self.preparable(self.bases(state, view), voters):
            targets = [VoteTarget(view, len(header), header) for header in headers]
            prepared = state.prepared | set(targets)
            for choice in product(*(self.commits(member, targets) for member in state.members)):
                votes, members = zip(*choice)
                new = {target for target in targets if sum(target in own for own in votes) >= 2}
                after = self.certify(state._replace(members=tuple(sorted(members)), prepared=prepared), new)
                yield after, ("view {} prepares {}; the honest members commit {}", view, targets, votes)

    def certify(self, state, targets):
        """Adds certificates, and begins a fresh read after each."""
        floor = self.lowest_floor(state)
        reads = state.reads | {(target.header, floor) for target in targets}
        return state._replace(certified=state.certified | targets, reads=reads)

    # Fresh reads: rules Q3 and Q4.

    def lowest_floor(self, state):
        """The liar attests nothing, and lets the reader hear the honest members that are furthest behind."""
        if not self.keeps("Q3-nonce"):
            return NO_LOCK.position
        if not self.keeps("Q3-attest-lock"):
            # The members have yet to hear of the newest certificates.
            return max(state.certified, default=NO_LOCK).position
        return sorted(member.lock for member in state.members)[1 if self.keeps("Q4-quorum") else 0].position

    def passes_as_fresh(self, certificate, floor):
        if self.is_handover(certificate.header) and self.keeps("Q4-no-handover"):
            return False
        return certificate.position >= floor

    # What can happen between two views: rules R3 and F1 to F3.

    def interludes(self, state, view):
        if state.recovered is None:
            yield from self.recoveries(state)
        if not self.keeps("R3-new-key"):
            for index in range(3):
                members = state.members[:index] + (Member(),) + state.members[index + 1 :]
                yield state._replace(members=tuple(sorted(members))), ("member {} loses its log", index)
        if not self.keeps("C1-current-view"):
            for target in sorted(state.prepared):
                if target.view < view:
                    yield self.certify(state, {target}), ("two members commit {} late", target)

    def recoveries(self, state):
        """One honest member is lost with its site, and the liar shows the operator any quorum or none."""
        status = "fenced" if self.keeps("F1-fence") else "voting"
        for lost in range(3):
            survivors = [it._replace(status=status) for index, it in enumerate(state.members) if index != lost]
            # No member need have heard of a certificate: its client may have gathered the votes.
            shown = [member.held_lock for member in survivors] if self.keeps("F3-prepared") else []
            members = tuple(sorted(survivors + [state.members[lost]._replace(status="lost")]))
            for lie in sorted({NO_LOCK, *state.prepared}):
                header = max(shown + [lie]).header
                after = state._replace(members=members, recovered=header)
                yield after, ("member {} is lost, and a recovery goes on from {!r}", lost, header)

    # The properties.

    def saved(self, state):
        """The headers that some client may have been told are saved."""
        headers = {target.header for target in state.certified}
        voting = {"voting"} if self.keeps("F2-next-epoch") else {"voting", "fenced"}
        has_quorum = sum(member.status in voting for member in state.members) >= 2
        return headers | {NEXT_EPOCH} if has_quorum and any(map(self.is_handover, headers)) else headers

    def violations(self, state, view):
        saved = self.saved(state)
        for one, other in combinations(sorted(saved), 2):
            if conflict(one, other):
                yield FORK, f"{one} and {other} are both saved"
        for header in sorted(saved) if state.recovered is not None else []:
            if not descends(state.recovered, header):
                yield LOSS, f"{header} is saved, and the recovery drops it"
        for (header, floor), certificate in product(state.reads, state.certified):
            latest = NEXT_EPOCH if self.is_handover(header) and NEXT_EPOCH in saved else header
            if self.passes_as_fresh(certificate, floor) and not descends(certificate.header, latest):
                yield STALE, f"{latest} is saved, and a later fresh read accepts {certificate}"
        if state.recovered is None and not any(map(self.is_handover, saved)):
            yield from ((STALL, why) for why in self.stalls(state, view + 1))

    def stalls(self, state, view):
        """Why the honest members could certify nothing more, if the liar fell silent once it had begun this view."""
        if any(member.status != "voting" for member in state.members):
            yield "an honest member has no key, and the epoch has not ended"
        for base in sorted(self.bases(state, view)):
            if self.is_handover(base) and self.preparable(frozenset([base]), 3) == [()]:
                yield "the base is a handover, and no header can be prepared on it"
            # Two honest members executed each prepared header.
            kept = state.prepared if self.keeps("H4-keep-blocks") else [it.held_lock for it in state.members]
            if not any(descends(target.header, base) for target in [NO_LOCK, *kept]):
                yield f"the base is {base}, and no honest member has its blocks"

    def search(self, views, properties):
        """Returns the number of states, and the first run that breaks one of these properties, or None."""
        runs, states = {State(): ()}, 0
        for view in range(views):
            after_view = {}
            for state, run in runs.items():
                for after, step in self.run_view(state, view):
                    after_view.setdefault(after, run + (step,))
            runs = dict(after_view)
            for state, run in after_view.items():
                for after, step in self.interludes(state, view):
                    runs.setdefault(after, run + (step,))
            states += len(runs)
            for state, run in runs.items():
                for kind, why in self.violations(state, view):
                    if kind in properties:
                        return states, [text.format(*values) for text, *values in run] + [f"{kind}: {why}"]
        return states, None


def check(job):
    """Returns whether the model did what it should with this rule removed, and a report."""
    removed, views, in_full = job
    change, *properties = REMOVALS[removed] if removed else ("", FORK, STALE, LOSS, STALL)
    total = 0
    # The tree with a handover is the smaller, and most removals already fail in it.
    for has_handover in [True, False]:
        states, run = Model(removed, has_handover).search(views, properties)
        total += states
        if run and removed and not in_full:
            return True, f"without {removed:16} {run[-1]}"
        if run:
            world = 'with "b" as a handover' if has_handover else "with no handover"
            return bool(removed), "\n    ".join([f"if {change or 'every rule is kept'}, {world}:", *run])
    if removed:
        return False, f"without {removed}, the model finds no {properties[0]}"
    return True, f"with every rule, no property fails in {total:,} states of {views} views"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rules", nargs="*", metavar="RULE", help=f"one of {', '.join(REMOVALS)}")
    parser.add_argument("--views", type=int, default=3)
    arguments = parser.parse_args()
    for unknown in set(arguments.rules) - set(REMOVALS):
        parser.error(f"there is no rule {unknown}; --help lists them")
    jobs = [(rule, arguments.views, bool(arguments.rules)) for rule in arguments.rules or [None, *REMOVALS]]
    failures = 0
    with Pool(4) as pool:
        for is_expected, report in pool.imap(check, jobs):
            print("ok    " if is_expected else "FAILED", report, flush=True)
            failures += not is_expected
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
