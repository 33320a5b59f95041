#!/usr/bin/env python3
"""Exhaustive models of what happens beyond f faults: disks that are put back, and orders that may lose saves.

    python3 spec/model_restores.py                 checks the rules, and that removing any one breaks a property
    python3 spec/model_restores.py F6-highest      removes one rule, and prints a run that goes wrong

`Restarts` is rules R1 and R2 of docs/protocol.md. `Eras` and `LostHandover` are rule F6.
`Signers` and `LostRotation` are rule O5. All take agreement for granted.
"""

import argparse
import sys
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from itertools import combinations, pairwise, permutations, product
from typing import NamedTuple, TypeVar

REUSE, STALL, DIVIDED, USURPED = "a number is used twice", "stall", "two histories", "a takeover"
UNWARNED, NEEDLESS = "a loss with no warning", "a needless loss"
UNDONE = "a change of administrators that is undone"
SHUT_OUT, HOAX = "a client that is shut out", "a recovery of an era that never was"

# What each removal changes, and the property that must then fail.
REMOVALS = {
    "R1-followers": ("a member that has heard from all the members asks no follower", REUSE),
    "R1-no-timer": ("a member that has heard from 2f goes on after a time", REUSE),
    "R1-most-sites": ("followers at one site are enough", REUSE),
    "R1-in-touch": ("members that have just started vouch for each other", REUSE),
    "R2-followers": ("a follower's certificate costs no key", REUSE),
    "R1-way-out": ("a recovery does not end the wait", STALL),
    "R1-new-order": ("an order from before the start ends the wait too", REUSE),
    "F6-highest": ("whoever has followed one end of an epoch refuses any other", DIVIDED),
    "F6-whole-chain": ("chains are ranked where they part, and not by their last eras", DIVIDED),
    "F6-by-era": ("the longer chain wins", DIVIDED),
    "F6-administrators": ("an order by retired administrators displaces a chain too", USURPED),
    "F6-earlier": ("a recovery goes on only from the newest handover or later", STALL),
    "F6-no-witness": ("a member that has only heard of the handover is a witness", UNWARNED),
    "F6-leavers": ("a signer need not name a leaver that is silent", NEEDLESS),
    "F6-later-state": ("a member takes a reservation from before its own state", NEEDLESS),
    "F6-earlier-lock": ("a lock from before the handover does not count", NEEDLESS),
    "O5-keep": ("a signer keeps nothing", UNDONE),
    "O5-unfinished": ("a signer keeps only a change that has all its signatures", UNDONE),
    "O5-majority": ("half of the administrators are a threshold", UNDONE),
    "O5-again": ("a catalog that saves is never recovered", SHUT_OUT),
    "O5-pass": ("a client passes no recovery by retired administrators", SHUT_OUT),
    "O5-goes-on": ("a client passes such a recovery whatever follows it", USURPED),
    "O5-by-recovery": ("a handover to the client's administrators is enough", USURPED),
    "O5-quorum": ("one server's word for the later era is enough", HOAX),
}

S = TypeVar("S", bound=Hashable)
Steps = Iterator[tuple[S, str]]
Flaws = Iterator[tuple[str, str]]


def search(
    first: S, steps: Callable[[S], Steps[S]], flaws: Callable[[S], Flaws], wanted: str | None
) -> tuple[int, list[str]]:
    """Returns the number of states, and the shortest run that has the wanted flaw, or any if none is named."""
    runs: dict[S, tuple[str, ...]] = {first: ()}
    unexplored = deque([first])
    while unexplored:
        state = unexplored.popleft()
        for kind, why in flaws(state):
            if wanted in (None, kind):
                return len(runs), [*runs[state], f"{kind}: {why}"]
        for after, step in steps(state):
            if after not in runs:
                runs[after] = (*runs[state], step)
                unexplored.append(after)
    return len(runs), []


class Member(NamedTuple):
    era: int = 0
    # Whether it has the era's save, as a certificate or as a lock.
    knows: bool = False
    # Whether it signed that save, which its disk may no longer show.
    signed: bool = False
    has_key: bool = True
    in_touch: bool = True
    # Whether it has started since the recovery's order was signed.
    after_order: bool = False


class Ring(NamedTuple):
    members: tuple[Member, ...] = (Member(),) * 4
    era: int = 0
    saves: int = 0


class Restarts:
    """Four members, any of which may reboot or be put back to a disk from before everything, at any time.

    Each era has one number to give out. Followers are at three sites, and those at two are honest and hear of each
    save. The third shows nothing. The assumption is that an honest follower answers in time if all the members do.
    """

    def __init__(self, removed: str | None) -> None:
        self.removed = removed

    def keeps(self, rule: str) -> bool:
        assert rule in REMOVALS, rule
        return rule != self.removed

    def replacing(self, ring: Ring, changed: dict[int, Member]) -> Ring:
        return ring._replace(members=tuple(sorted(changed.get(at, it) for at, it in enumerate(ring.members))))

    def is_enough(self, heard: list[Member], sites: int) -> bool:
        """Rule R1, for a member whose log may be old. The liar's site answers first."""
        if sum(it.in_touch or not self.keeps("R1-in-touch") for it in heard) >= 2:
            return True
        if len(heard) == 3:
            return sites >= 2 or not self.keeps("R1-followers")
        return sites >= (2 if self.keeps("R1-most-sites") else 1) or not self.keeps("R1-no-timer")

    def resumptions(self, ring: Ring, at: int) -> Steps[Ring]:
        member, others = ring.members[at], ring.members[:at] + ring.members[at + 1 :]
        for heard, sites in product([*combinations(others, 2), others], range(3)):
            era = max(member.era, *(it.era for it in heard), ring.era if sites == 2 else 0)
            by_members = any(it.knows and it.era == era for it in heard)
            by_followers = sites == 2 and ring.saves > 0
            counts = by_members or by_followers and self.keeps("R2-followers")
            knew = member.knows and member.era == era
            is_ordered = (
                era > 0 and self.keeps("R1-way-out") and not (member.after_order and self.keeps("R1-new-order"))
            )
            if self.is_enough(list(heard), sites) or is_ordered:
                has_key = member.has_key and not (counts and member.signed and not knew)
                after = member._replace(era=era, knows=knew or counts, has_key=has_key, in_touch=True)
                yield self.replacing(ring, {at: after}), f"a member hears from {len(heard)} members and {sites} sites"

    def voters(self, ring: Ring) -> list[int]:
        return [at for at, it in enumerate(ring.members) if it.in_touch and it.has_key and it.era == ring.era]

    def recovered(self, ring: Ring) -> Ring:
        """The order gives every member a key for the new era. It does not by itself put any in touch."""
        members = (Member(era=1, in_touch=it.in_touch) for it in ring.members)
        return Ring(tuple(sorted(members)), era=1)

    def steps(self, ring: Ring) -> Steps[Ring]:
        for quorum in combinations([at for at in self.voters(ring) if not ring.members[at].knows], 3):
            signers = {at: ring.members[at]._replace(knows=True, signed=True) for at in quorum}
            yield self.replacing(ring, signers)._replace(saves=ring.saves + 1), f"three members save in era {ring.era}"
        for at, member in enumerate(ring.members):
            started = member._replace(in_touch=False, after_order=ring.era > 0)
            yield self.replacing(ring, {at: started}), "a member reboots"
            yield self.replacing(ring, {at: started._replace(knows=False, has_key=True)}), "a member is put back"
            if not member.in_touch:
                yield from self.resumptions(ring, at)
        if ring.era == 0:
            yield self.recovered(ring), "the operator recovers the ring"

    def flaws(self, ring: Ring) -> Flaws:
        if ring.saves > 1:
            yield REUSE, f"era {ring.era} has two first saves"
        if ring.era == 0 and not any(it.in_touch for it in ring.members):
            after = self.recovered(ring)
            if not any("2 members and 0 sites" in step for _, step in self.resumptions(after, 0)):
                yield STALL, "one member and the followers are silent, and a recovery does not start the ring"

    def search(self, wanted: str | None) -> tuple[int, list[str]]:
        return search(Ring(), self.steps, self.flaws, wanted)


class Epoch(NamedTuple):
    era: int
    # The generation of its administrators.
    administrators: int
    # Tells apart the committees that are otherwise alike.
    name: int


Chain = tuple[Epoch, ...]
FOUNDING: Chain = (Epoch(0, 0, 0),)


class Cluster(NamedTuple):
    parties: tuple[Chain, ...] = (FOUNDING,) * 3
    # The chains that exist, as certificates or as signed orders. Anyone may hand one to any party at any time.
    chains: frozenset[Chain] = frozenset([FOUNDING])


class Eras:
    """Three parties, which stand for members, followers, directories and clients alike.

    Any epoch may hand over once, perhaps to new administrators, since no fence need reach its members. An operator may
    recover from any party's chain, knowing nothing of the others', so every order may lose saves.
    """

    EVENTS = 4

    def __init__(self, removed: str | None) -> None:
        self.removed = removed

    def keeps(self, rule: str) -> bool:
        assert rule in REMOVALS, rule
        return rule != self.removed

    def follow(self, ours: Chain, theirs: Chain) -> Chain:
        """Rule F6: the chain that a party has once it has asked the holder of another."""
        if theirs[: len(ours)] == ours:
            return theirs
        parting = next((at for at, (a, b) in enumerate(zip(ours, theirs, strict=False)) if a != b), None)
        if parting is None or not self.keeps("F6-highest"):
            return ours
        at = -1 if self.keeps("F6-whole-chain") else parting
        is_higher = theirs[at].era > ours[at].era if self.keeps("F6-by-era") else len(theirs) > len(ours)
        order = next(it for it in theirs if it.era == theirs[-1].era)
        is_in_office = order.administrators >= ours[-1].administrators or not self.keeps("F6-administrators")
        return theirs if is_higher and is_in_office else ours

    def steps(self, cluster: Cluster) -> Steps[Cluster]:
        name, in_office = len(cluster.chains), max(it[-1].administrators for it in cluster.chains)
        for chain in sorted(set(cluster.parties)) if name <= self.EVENTS else []:
            last = chain[-1]
            if not any(it[:-1] == chain and it[-1].era == last.era for it in cluster.chains):
                for administrators in {last.administrators, in_office + 1}:
                    handover = (*chain, Epoch(last.era, administrators, name))
                    yield cluster._replace(chains=cluster.chains | {handover}), f"{chain} hands over to {handover[-1]}"
            # The clock gives the era.
            for signers in {last.administrators, in_office}:
                order = (*chain, Epoch(name, signers, name))
                yield cluster._replace(chains=cluster.chains | {order}), f"{chain} is recovered as {order[-1]}"
        for (at, ours), theirs in product(enumerate(cluster.parties), sorted(cluster.chains)):
            chain = self.follow(ours, theirs)
            parties = sorted([*cluster.parties[:at], chain, *cluster.parties[at + 1 :]])
            yield cluster._replace(parties=tuple(parties)), f"a party goes from {ours} to {chain}"

    def settled(self, chains: list[Chain]) -> set[Chain]:
        """The chains that are left once the parties have asked each other for long enough."""
        for _, (one, other) in product(chains[:], permutations(range(len(chains)), 2)):
            chains[one] = self.follow(chains[one], chains[other])
        return set(chains)

    def flaws(self, cluster: Cluster) -> Flaws:
        chains = list(cluster.parties)
        for ours, theirs in product(chains, cluster.chains):
            chain = self.follow(ours, theirs)
            if chain[-1].administrators < ours[-1].administrators:
                yield USURPED, f"retired administrators take {ours} to {chain}"
        # A loser that has new administrators stays apart, until they recover the ring too.
        if len({it.administrators for chain in chains for it in chain}) == 1 and len(self.settled(chains[:])) > 1:
            yield DIVIDED, f"the parties stay on {chains}"
        in_office = max(chain[-1].administrators for chain in cluster.chains)
        for chain in chains:
            if len(self.settled([*chains, (*chain, Epoch(99, in_office, 99))])) > 1:
                yield DIVIDED, f"the parties stay on {chains}, even after one more recovery"

    def search(self, wanted: str | None) -> tuple[int, list[str]]:
        return search(Cluster(), self.steps, self.flaws, wanted)


# The heights of a ring: a save, a handover, and a save in the next epoch.
SAVE, HANDOVER, LATER = 1, 2, 3


class Copy(NamedTuple):
    final: int = 0
    locked: int = 0
    is_lost: bool = False


Copies = tuple[Copy, ...]
LEAVER, JOINER = 0, 4


class LostHandover:
    """A leaver, three members that stay, and a joiner. Any may be lost, or be put back to any earlier disk.

    Everyone has heard of the handover. Whoever runs the command may choose any header, and may miss any server's
    report. The signer names exactly the servers that are lost, and hears from every other member of the new epoch.
    """

    def __init__(self, removed: str | None) -> None:
        self.removed = removed

    def steps(self, copies: Copies) -> Steps[Copies]:
        for at, copy in enumerate(copies):
            older = copy._replace(final=copy.final - 1) if copy.final == copy.locked else Copy(copy.final, copy.final)
            for after in [Copy(is_lost=True), *[older] * (copy.locked > 0)]:
                changed = [*copies[:at], after, *copies[at + 1 :]]
                yield (changed[LEAVER], *sorted(changed[1:JOINER]), changed[JOINER]), f"server {at} is now {after}"

    def orders(self, copies: Copies) -> Iterator[tuple[int, bool]]:
        """Each height that a recovery can go on from, and whether the operator is then warned of a loss."""
        members = [it for it in copies[LEAVER + 1 :] if not it.is_lost]
        for heard in [[copies[LEAVER], *members], *[members] * (self.removed == "F6-leavers")] if members else []:
            forgets = self.removed == "F6-earlier-lock"
            shown = {it.final if forgets and it.locked < HANDOVER else it.locked for it in heard if not it.is_lost}
            if max(shown) >= HANDOVER:
                yield max(shown), len(members) < 2
            for height in (it for it in shown if it < HANDOVER and self.removed != "F6-earlier"):
                if height == max(shown) or self.removed == "F6-later-state":
                    yield height, len(members) < 2 or self.removed != "F6-no-witness"

    def flaws(self, copies: Copies) -> Flaws:
        orders = list(self.orders(copies))
        if not orders and not all(it.is_lost for it in copies[LEAVER + 1 :]):
            yield STALL, "a member has survived, and no recovery can end"
        for height, is_warned in orders:
            if height < max(it.locked for it in copies):
                yield NEEDLESS, f"the ring goes on from {height}, though more is left"
            if height < HANDOVER and not is_warned:
                yield UNWARNED, f"the ring goes on from {height}, though its members know of the handover"

    def search(self, wanted: str | None) -> tuple[int, list[str]]:
        first: Copies = (Copy(HANDOVER, HANDOVER), *[Copy(LATER, LATER)] * 4)
        return search(first, self.steps, self.flaws, wanted)


class Signatures(NamedTuple):
    change: frozenset[int] = frozenset()
    # Those whose files have the change.
    kept: frozenset[int] = frozenset()
    is_lost: bool = False
    recovery: frozenset[int] = frozenset()


class Signers:
    """Four administrators sign a change, one after another. Every server is restored, and they are asked to recover."""

    def __init__(self, removed: str | None) -> None:
        self.removed = removed
        self.threshold = 2 if removed == "O5-majority" else 3

    def steps(self, state: Signatures) -> Steps[Signatures]:
        change, kept, is_lost, recovery = state
        if len(change) >= self.threshold:
            yield state._replace(is_lost=True), "the catalog loses the change"
        for signer in range(4):
            if is_lost and signer not in kept:
                yield state._replace(recovery=recovery | {signer}), f"{signer} signs a recovery under the old keys"
            if not is_lost:
                is_last = len(change | {signer}) >= self.threshold
                keeps = self.removed != "O5-keep" and (is_last or self.removed != "O5-unfinished")
                signed = state._replace(change=change | {signer}, kept=kept | {signer} if keeps else kept)
                yield signed, f"{signer} signs the change"

    def flaws(self, state: Signatures) -> Flaws:
        if len(state.recovery) >= self.threshold:
            yield UNDONE, "retired keys rule again"

    def search(self, wanted: str | None) -> tuple[int, list[str]]:
        return search(Signatures(), self.steps, self.flaws, wanted)


class Catalog(NamedTuple):
    # What a quorum of the listed servers reports.
    running: Chain = FOUNDING
    client: Chain = FOUNDING
    real: frozenset[Chain] = frozenset([FOUNDING])
    forged: frozenset[Chain] = frozenset()


class LostRotation:
    """A catalog that changes its administrators, and is restored to any earlier epoch and recovered by that epoch's.

    Keys that the client knows to be retired may also sign a recovery onto a thief's servers, which then certify any
    handover, and which one listed server reports. The client is an administrator's too.
    """

    EVENTS = 4

    def __init__(self, removed: str | None) -> None:
        self.removed = removed

    def follows(self, ours: Chain, theirs: Chain) -> bool:
        new = [(before, it) for before, it in pairwise(theirs) if it not in ours]
        signers = [it.administrators for before, it in new if it.era != before.era]
        if theirs[: len(ours)] != ours and theirs[-1].era <= ours[-1].era:
            return False
        if all(it >= ours[-1].administrators for it in signers) or self.removed == "O5-goes-on":
            return True
        last = theirs[-1].administrators if self.removed == "O5-by-recovery" else signers[-1]
        return last >= ours[-1].administrators and self.removed != "O5-pass"

    def recovers_again(self, ours: Chain, theirs: Chain, reports: int) -> bool:
        is_shown = reports >= (1 if self.removed == "O5-quorum" else 3) and self.removed != "O5-again"
        return is_shown and theirs[-1].era > ours[-1].era and theirs[-1].administrators < ours[-1].administrators

    def steps(self, catalog: Catalog) -> Steps[Catalog]:
        running, client, real, forged = catalog
        if (name := len(real | forged)) <= self.EVENTS:
            chains = [(*running[: at + 1], Epoch(name, it.administrators, name)) for at, it in enumerate(running)]
            # Generations are numbers here, so administrators who have been succeeded appoint nobody else.
            if running[-1].administrators == max(it[-1].administrators for it in real):
                chains.append((*running, Epoch(running[-1].era, running[-1].administrators + 1, name)))
            if self.recovers_again(client, running, 3):
                chains.append((*running, Epoch(name, client[-1].administrators, name)))
            for chain in chains:
                yield catalog._replace(running=chain, real=real | {chain}), f"the catalog goes on as {chain}"
            for at, it in enumerate(client):
                if it.administrators < client[-1].administrators:
                    order = (*client[: at + 1], Epoch(name, it.administrators, name))
                    for chain in [order, (*order, Epoch(name, client[-1].administrators, name))]:
                        yield catalog._replace(forged=forged | {chain}), f"retired keys make up {chain}"
        for chain in sorted(real | forged):
            if self.follows(client, chain):
                yield catalog._replace(client=chain), f"the client follows {chain}"

    def flaws(self, catalog: Catalog) -> Flaws:
        running, client, _, forged = catalog
        if client in forged:
            yield USURPED, "the client believes a thief"
        if any(self.recovers_again(client, it, 1) for it in forged):
            yield HOAX, "the administrators sign on one liar's word"
        if self.recovers_again(client, running, 3):
            running = (*running, Epoch(99, client[-1].administrators, 99))
        if client not in forged and not self.follows(client, running):
            yield SHUT_OUT, f"it refuses {running}, and finds nothing to recover"

    def search(self, wanted: str | None) -> tuple[int, list[str]]:
        return search(Catalog(), self.steps, self.flaws, wanted)


Model = Restarts | Eras | LostHandover | Signers | LostRotation


def model_without(rule: str) -> Model:
    if rule in ("F6-highest", "F6-whole-chain", "F6-by-era", "F6-administrators"):
        return Eras(rule)
    if rule in ("O5-keep", "O5-unfinished", "O5-majority"):
        return Signers(rule)
    models: dict[str, type[Model]] = {"R": Restarts, "F": LostHandover, "O": LostRotation}
    return models[rule[0]](rule)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rules", nargs="*", metavar="RULE", help=f"one of {', '.join(REMOVALS)}")
    named: list[str] = parser.parse_args().rules
    for unknown in set(named) - set(REMOVALS):
        parser.error(f"there is no rule {unknown}; --help lists them")
    failures = 0
    models: list[Model] = [Restarts(None), Eras(None), LostHandover(None), Signers(None), LostRotation(None)]
    for model in [] if named else models:
        states, run = model.search(None)
        failures += bool(run)
        verdict = (
            "\n    ".join(["FAILED with every rule:", *run]) if run else "ok     with every rule, no property fails"
        )
        print(f"{verdict} in {states:,} states of {type(model).__name__}")
    for rule in named or REMOVALS:
        change, wanted = REMOVALS[rule]
        _, run = model_without(rule).search(wanted)
        failures += not run
        if not run:
            print(f"FAILED without {rule}, the model finds no flaw")
        else:
            print("\n    ".join([f"if {change}:", *run]) if named else f"ok     without {rule:18} {wanted}")
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
