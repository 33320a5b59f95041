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
A second model, `Recoveries`, takes agreement for granted, and explores recoveries that are interrupted and overlap.
"What is checked" in docs/protocol.md lists what the model leaves out.
"""

import argparse
import sys
from collections import deque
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
    "F3-prepared": ("a recovery takes the highest certificate that the survivors know", LOSS),
}

# The same, for the model of recoveries.
RECOVERY_REMOVALS = {
    "F1-enough": ("a recovery goes on once one honest member is fenced", LOSS),
    "F4-reserve": ("an order is sent as soon as it is signed", FORK),
    "F4-tentative": ("an attempt begins with its firm reservation", FORK),
    "F4-rank": ("a member takes a reservation below one that it has taken", FORK),
    "F4-take-up": ("an attempt ignores the firm reservations that it finds", FORK),
    "F4-void": ("a reservation binds though later saves are shown", LOSS),
    "F4-no-files": ("an order that was signed before is used again", LOSS),
    "F5-complete": ("a recovery from a handover fences the joiner only if it answers, and skips its epoch", LOSS),
}
REMOVALS |= RECOVERY_REMOVALS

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
        has_quorum = sum(member.status in ("voting", "fenced") for member in state.members) >= 2
        return headers | {NEXT_EPOCH} if has_quorum and any(map(self.is_handover, headers)) else headers

    def violations(self, state, view):
        saved = self.saved(state)
        for one, other in combinations(sorted(saved), 2):
            if conflict(one, other):
                yield FORK, f"{one} and {other} are both saved"
        # An order only completes a saved handover (rule F5). The second model recovers the next epoch.
        for header in sorted(saved - {NEXT_EPOCH}) if state.recovered is not None else []:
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


class Server(NamedTuple):
    """An honest server in the model of recoveries."""

    height: int = 0
    fenced: frozenset = frozenset()
    # The highest reservation that it has taken, and the highest firm one.
    taken: tuple = ()
    firm: tuple = ()


class Attempt(NamedTuple):
    """One run of `keel admin recover` whose orders are signed. Attempts sort by rank, and so serve as reservations."""

    epoch: int
    number: int
    # The header's height, and who chose the next members. Those of a handover are nobody's choice.
    successor: tuple
    survivors: str

    @property
    def may_lose_saves(self):
        return len(self.survivors) < 2


class World(NamedTuple):
    servers: tuple
    prepared: int = 0
    saved: int = 0
    # Each run so far, with the step that it takes next.
    runs: tuple = ()
    sent: frozenset = frozenset()


class Recoveries:
    """Rules F1 to F5. The ring is A, B, D and the liar, who votes for anything and hides whatever it likes.

    With a handover, height 1 replaces D by the joiner J, and height 2 is a save of the next epoch. Without one, height 1
    is a save. Each step of a run reaches any set of servers, and a run may stop after any step. A run names as lost
    none, one or two of the honest members, which run on all the same. Two are more than Keel promises to survive, so such
    a run is always interrupted before it sends its order.
    """

    COMMITTEES = "ABD", "ABJ"
    HANDED_OVER = (1, -1)

    def __init__(self, removed, has_handover):
        self.removed, self.has_handover = removed, has_handover
        self.names = "ABDJ" if has_handover else "ABD"

    def keeps(self, rule):
        assert rule in RECOVERY_REMOVALS, rule
        return rule != self.removed

    def server(self, world, name):
        return world.servers[self.names.index(name)]

    def change(self, world, names, change):
        servers = (change(it) if name in names else it for name, it in zip(self.names, world.servers))
        return world._replace(servers=tuple(servers))

    def subsets(self, names):
        return ["".join(some) for count in range(1, len(names) + 1) for some in combinations(names, count)]

    def epochs(self, world):
        is_completed = any(successor == self.HANDED_OVER for _, successor in world.sent)
        return [0, 1] if self.has_handover and (world.saved or is_completed) else [0]

    def are_enough(self, reached, survivors):
        """With the liar, two honest members are a quorum."""
        return len(set(reached) & set(survivors)) >= min(len(survivors), 2 if self.keeps("F1-enough") else 1)

    def votes(self, world):
        """The ring prepares its next header, and some members commit it."""
        epoch = self.epochs(world)[-1]
        voters = [name for name in self.COMMITTEES[epoch] if epoch not in self.server(world, name).fenced]
        if world.prepared == epoch + 1 or len(voters) >= 2:
            for some in self.subsets(voters):
                after = self.change(world, some, lambda it: it._replace(height=epoch + 1))
                holders = sum(self.server(after, name).height > epoch for name in self.COMMITTEES[epoch])
                after = after._replace(prepared=epoch + 1, saved=epoch + 1 if holders >= 2 else world.saved)
                yield after, f"{some} commit height {epoch + 1}"

    def bindings(self, world, epoch, reached, survivors):
        """The firm reservation that binds a run, for each that the liar may show."""
        shown = [it for name in reached for it in self.server(world, name).firm if it.epoch == epoch]
        height = max(self.server(world, name).height for name in reached if name in survivors)
        for lie in [(), *(it.firm for it in world.servers if it.firm and it.firm[0].epoch == epoch)]:
            firm = max([*shown, *lie], default=None)
            is_void = firm and firm.may_lose_saves and firm.successor[0] < height and self.keeps("F4-void")
            yield None if is_void else firm

    def begin(self, world):
        """A run fences, chooses, and has its orders signed."""
        for epoch in self.epochs(world):
            members = self.COMMITTEES[epoch]
            for survivors, reached in product(self.subsets(members), self.subsets(members)):
                heights = [self.server(world, name).height for name in reached]
                # Without a handover the members are alike, so the first run names them in one order only.
                if not self.has_handover and not world.runs and not members.startswith(survivors):
                    continue
                # A server that has saved in the next epoch proves that this one has ended.
                if not self.are_enough(reached, survivors) or max(heights) > epoch + 1:
                    continue
                fenced = self.change(world, reached, lambda it: it._replace(fenced=it.fenced | {epoch}))
                taken = [it for name in reached for it in self.server(world, name).taken if it.epoch == epoch]
                number = max((it.number + 1 for it in taken), default=0)
                for height in {max(*heights, epoch), min(world.prepared, epoch + 1)}:
                    if height < max(*heights, epoch):
                        continue
                    is_handover = self.has_handover and (epoch, height) == (0, 1) and self.keeps("F5-complete")
                    ours = self.HANDED_OVER if is_handover else (height, len(world.runs))
                    for firm in set(self.bindings(world, epoch, reached, survivors)):
                        successor = firm.successor if firm and self.keeps("F4-take-up") else ours
                        step = "tentative" if self.keeps("F4-tentative") else "firm"
                        signed = [it.successor for it, _ in world.runs if it.epoch == epoch]
                        if signed and not self.keeps("F4-no-files"):
                            successor, step = signed[0], "order"
                        attempt = Attempt(epoch, number, successor, survivors)
                        run = attempt, step if self.keeps("F4-reserve") else "order"
                        text = f"a run counts on {survivors}, fences {reached} in epoch {epoch}, and signs {successor}"
                        yield fenced._replace(runs=(*world.runs, run)), text

    def reserve(self, world, attempt, step, reached):
        """Returns the world once these servers have seen a reservation, and whether the run may go on."""

        def rank(reservation):
            return reservation[:3]

        def take(server):
            if server.taken and rank(server.taken[0]) > rank(attempt) and self.keeps("F4-rank"):
                return server
            firm = (attempt,) if step == "firm" else server.firm
            return server._replace(fenced=server.fenced | {attempt.epoch}, taken=(attempt,), firm=firm)

        after = self.change(world, reached, take)
        obeyed = all(self.server(after, name).taken == (attempt,) for name in reached)
        if not obeyed or not self.are_enough(reached, attempt.survivors):
            return after, False
        if step == "firm" or not self.keeps("F4-take-up"):
            return after, True
        bindings = self.bindings(world, attempt.epoch, reached, attempt.survivors)
        return after, any(firm is None or firm.successor == attempt.successor for firm in bindings)

    def steps(self, world, runs):
        yield from self.votes(world)
        if len(world.runs) < runs:
            yield from self.begin(world)
        for index, (attempt, step) in enumerate(world.runs):

            def then(after, step):
                return after._replace(runs=(*world.runs[:index], (attempt, step), *world.runs[index + 1 :]))

            if step == "order" and not attempt.may_lose_saves:
                after = world._replace(sent=world.sent | {(attempt.epoch, attempt.successor)})
                yield then(after, "ended"), f"run {index} sends its order"
            elif step in ("tentative", "firm"):
                # A handover adds nothing to rule F4, so partial deliveries are explored only without one.
                for reached in [attempt.survivors] if self.has_handover else self.subsets(self.names):
                    after, goes_on = self.reserve(world, attempt, step, reached)
                    following = {"tentative": "firm", "firm": "order"}[step] if goes_on else "ended"
                    yield then(after, following), f"run {index} sends its {step} reservation to {reached}"

    def violations(self, world):
        for epoch, successor in world.sent:
            if successor != self.HANDED_OVER and successor[0] < world.saved:
                yield LOSS, f"height {world.saved} is saved, and epoch {epoch} is recovered from {successor[0]}"
        if len(world.sent) > len(dict(world.sent)) and not any(it.may_lose_saves for it, _ in world.runs):
            yield FORK, "an epoch has two successors"

    def search(self, runs, properties):
        """As `Model.search`."""
        first = World((Server(),) * len(self.names))
        paths, unexplored = {first: ()}, deque([first])
        while unexplored:
            world = unexplored.popleft()
            for kind, why in self.violations(world):
                if kind in properties:
                    return len(paths), [*paths[world], f"{kind}: {why}"]
            for after, step in self.steps(world, runs):
                if after not in paths:
                    paths[after] = (*paths[world], step)
                    unexplored.append(after)
        return len(paths), None


def check(job):
    """Returns whether the model did what it should with this rule removed, and a report."""
    model, removed, depth, in_full = job
    change, *properties = REMOVALS[removed] if removed else ("", FORK, STALE, LOSS, STALL)
    total = 0
    # The tree with a handover is the smaller, and most removals already fail in it.
    for has_handover in [True, False]:
        states, run = model(removed, has_handover).search(depth, properties)
        total += states
        if run and removed and not in_full:
            return True, f"without {removed:16} {run[-1]}"
        if run:
            world = 'with "b" as a handover' if has_handover else "with no handover"
            return bool(removed), "\n    ".join([f"if {change or 'every rule is kept'}, {world}:", *run])
    if removed:
        return False, f"without {removed}, the model finds no {properties[0]}"
    return True, f"with every rule, no property fails in {total:,} states of {depth} {'views' if model is Model else 'recoveries'}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rules", nargs="*", metavar="RULE", help=f"one of {', '.join(REMOVALS)}")
    parser.add_argument("--views", type=int, default=3)
    parser.add_argument("--recoveries", type=int, default=2)
    arguments = parser.parse_args()
    for unknown in set(arguments.rules) - set(REMOVALS):
        parser.error(f"there is no rule {unknown}; --help lists them")
    jobs = [] if arguments.rules else [(Model, None, arguments.views, False), (Recoveries, None, arguments.recoveries, False)]
    for rule in arguments.rules or REMOVALS:
        model, depth = (Recoveries, arguments.recoveries) if rule in RECOVERY_REMOVALS else (Model, arguments.views)
        jobs.append((model, rule, depth, bool(arguments.rules)))
    failures = 0
    with Pool(4) as pool:
        for is_expected, report in pool.imap(check, jobs):
            print("ok    " if is_expected else "FAILED", report, flush=True)
            failures += not is_expected
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
