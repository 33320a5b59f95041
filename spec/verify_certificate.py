#!/usr/bin/env python3
"""Checks a file from `keel certificate export`, with none of Keel's code. The steps are those of docs/reference/certificate.md.

    python3 spec/verify_certificate.py FILE CLUSTER_ID

It prints what the file proves, as JSON, or exits with 1 and the reason. For a format that it does not know, it exits with 2.
"""

import json
import re
import sys
from pathlib import Path
from types import SimpleNamespace

from primitives import blake3, decode_point, has_small_order, is_signed

PAGE = Path(__file__).parent.parent / "docs" / "reference" / "certificate.md"
NUMBERS = {"u8": 1, "u16": 2, "u32": 4, "u64": 8, "u128": 16}
ARRAYS = {"Hash": 32, "PublicKey": 32, "Signature": 64}
FILES, HISTORY, DELETED, PINNED = 1, 2, 11, 12


class Invalid(Exception):
    pass


class OtherFormat(Exception):
    pass


def require(holds, otherwise):
    if not holds:
        raise Invalid(otherwise)


def read_types():
    """Maps a structure's name, or an enum's name and tag such as "Record/3", to its variant's name and its fields."""
    text = "".join(re.findall(r"```types\n(.*?)```", PAGE.read_text(), re.DOTALL))
    definitions = re.findall(r"^([\w/]+) +(\w*) *=(.*(?:\n +.*)*)", text, re.MULTILINE)
    return {name: (variant, [it.split(":") for it in fields.split()]) for name, variant, fields in definitions}


TYPES = read_types()


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, count):
        self.at += count
        require(self.at <= len(self.data), "the bytes end too soon")
        return self.data[self.at - count : self.at]

    def read(self, kind):
        """A structure's value has its fields, its `variant`, and its encoding as `raw`. A String stays as bytes."""
        if kind in NUMBERS:
            return int.from_bytes(self.take(NUMBERS[kind]), "little")
        if kind in ARRAYS:
            return self.take(ARRAYS[kind])
        if kind in ("Bytes", "String"):
            return self.take(self.read("u32"))
        if kind == "bool":
            flag = self.read("u8")
            require(flag <= 1, "a flag is neither 0 nor 1")
            return flag == 1
        if kind.endswith("?"):
            return self.read(kind[:-1]) if self.read("bool") else None
        if kind.startswith("["):
            return [self.read(kind[1:-1]) for _ in range(self.read("u32"))]
        start = self.at
        kind = kind if kind in TYPES else f"{kind}/{self.read('u8')}"
        require(kind in TYPES, f"there is no type {kind}")
        variant, fields = TYPES[kind]
        values = {}
        for name, kind in fields:
            if kind.startswith("String+"):
                values |= self.read_marked(name, kind.removeprefix("String+"))
                continue
            values |= self.read_extended(name, *kind.split("?+")) if "?+" in kind else {name: self.read(kind)}
        return SimpleNamespace(**values, variant=variant, raw=self.data[start : self.at])

    def read_marked(self, name: str, added: str) -> dict[str, object]:
        """Reads a string, and the structure that follows it if its length is marked."""
        is_marked, length = divmod(self.read("u32"), 1 << 31)
        return {name: self.take(length), added.lower(): self.read(added) if is_marked else None}

    def read_extended(self, name: str, kind: str, added: str) -> dict[str, object]:
        """Reads an optional field, and the numbers that a later format added after it."""
        flags = self.read("u8")
        require(flags <= (7 if added.endswith("+Tail") else 3), "an option has fields of an unknown format")
        added = added.removesuffix("+Tail")
        value = self.read(kind) if flags & 1 else None
        numbers: dict[str, object] = {field: 0 for field, _ in TYPES[added][1]}
        for field, size in TYPES[added][1] if flags & 2 else []:
            numbers |= self.read_extended(field, *size.split("?+")) if "?+" in size else {field: self.read(size)}
        require(any(numbers.values()) == bool(flags & 2), "an option's added fields are empty")
        tail = self.take(self.read("u8")) if flags & 4 else b""
        require(bool(tail) == bool(flags & 4), "a tail is empty")
        return {name: value, f"{name}_tail": tail, **numbers}


def decode(kind, data):
    reader = Reader(data)
    value = reader.read(kind)
    require(reader.at == len(data), f"a {kind} has bytes to spare")
    return value


def H(domain, data):
    return blake3(data, key=domain.encode().ljust(32, b"\0"))


def little(number, size):
    return number.to_bytes(size, "little")


def encode_list(items):
    return little(len(items), 4) + b"".join(item.raw for item in items)


def encode_option(data):
    return b"\1" + data if data else b"\0"


def bounds(key_range):
    return [(key.project, key.path) for key in (key_range.start, key_range.end)]


def read_body(text: str, kind: str, formats: tuple[str, ...]) -> bytes:
    words = text.split()
    require(words[:2] == ["keel", kind] and len(words) > 2 and words[2].isdigit(), f"it is not a {kind}")
    if words[2] not in formats:
        raise OtherFormat(f"it is in format {words[2]}, and this verifier reads formats {' and '.join(formats)}")
    data = bytes.fromhex("".join(words[3:]))
    require(blake3(data[:-8])[:8] == data[-8:], "the checksum is wrong")
    return data[:-8]


def check_project(save_proof: SimpleNamespace, cluster: bytes) -> SimpleNamespace:
    """Step 1, but for its last lookup. Returns the project."""
    founding = save_proof.founding
    layout, catalog = H("keel/layout/1", founding.raw), next((plan for plan in founding.rings if plan.ring == 0), None)
    sites = [server.site for server in founding.servers if server.role == 0]
    if catalog and (catalog.ruleset or 0) >= 3 and len({site for site in sites if sites.count(site) > 1}) >= 4:
        layout = H("keel/layout/2", layout + catalog.raw)
    founding_summary = founding.administrators.raw + layout
    require(H("keel/founding/1", founding_summary) == cluster, "it is from another cluster")

    founders = {plan.ring: planned_committee(cluster, plan) for plan in founding.rings}
    record = check_fact(founders[0], save_proof.project)
    require(record.variant == "Project", "the project's record is of another kind")
    if save_proof.ring:
        ring = check_fact(founders[0], save_proof.ring)
        require(ring.variant in ("Announcement", "Ring"), "the ring's record is of another kind")
        start = ring.committee if ring.variant == "Announcement" else planned_committee(cluster, ring.plan)
    else:
        start = founders.get(save_proof.answer.certificate.header.ring % 2**32)
        require(start, "no such ring was founded")
    check_answer(start, save_proof.answer.epoch_changes, save_proof.answer.certificate)
    return record.project


def describe_project(project: SimpleNamespace, fact: SimpleNamespace, time: int) -> dict[str, object]:
    """Step 1.6. The project goes by its bare name only if its record shows that it had that name at this time."""
    restored, name = project.restoration, project.name.decode()
    had_another = restored and (restored.closed_in > 0 or restored.first_name != project.name)
    since = look_up(fact.answer, 0, fact.path).time if had_another else 0
    header = fact.answer.certificate.header
    is_proven = since <= time <= header.time + (3_000_000 if header.ruleset < 2 else 0)
    return {
        "project": name if is_proven else f"{name}~{project.id:x}",
        "project_id": f"{project.id:x}",
        "project_creator": project.owner.hex(),
        "name_proven": is_proven,
    }


def check_file(text, cluster):
    """Step 1."""
    save_proof = decode("SaveProof", read_body(text, "certificate", ("2", "3", "4", "5")))
    project = check_project(save_proof, cluster)
    if save_proof.request:
        version = confirmed(save_proof, (project.id, save_proof.path), "Version").version
        require(version.number == save_proof.number, "the request is about something else")
    else:
        version = look_up(save_proof.answer, project.id, save_proof.path, save_proof.number)
    content = version.content
    return {
        **describe_project(project, save_proof.project, version.time),
        "path": save_proof.path.decode(),
        "version": version.number,
        "author": version.author.hex(),
        "time_us": version.time,
        "content": content and {"size": content.size, "root": content.root.hex(), "depth": content.depth},
    }


def planned_committee(cluster, plan):
    start, end = (little(ring << 96, 16) + little(0, 4) for ring in (plan.ring, plan.ring + 1))
    rules = b"\2" + little(plan.ruleset, 4) + bytes(8) if plan.ruleset else b"\0"
    fields = [cluster, little(plan.ring, 8), bytes(8), start, end, bytes(8), rules, encode_option(plan.appointment), b"\0"]
    return decode("Committee", b"".join(fields) + encode_list(plan.members))


def check_fact(catalog, fact):
    """Step 2. Returns the record."""
    check_answer(catalog, fact.answer.epoch_changes, fact.answer.certificate)
    return record_in(look_up(fact.answer, 0, fact.path))


def record_in(version):
    labels = {label.name: label.value for label in version.metadata}
    require(b"record" in labels, "a file of the catalog has no record")
    return Reader(labels[b"record"]).read("Record")


def check_answer(start, epoch_changes, certificate, has_orders=True):
    """Step 3. Returns the committees."""
    committees, child = [start], None

    def turn_to(ring):
        if committees[-1].ring != ring:
            require(child and child.ring == ring, "the epochs do not lead to the ring")
            committees[-1] = child

    for epoch_change in epoch_changes:
        if epoch_change.variant == "Handover":
            ring, epoch = epoch_change.certificate.header.ring, epoch_change.certificate.header.epoch
        else:
            command = epoch_change.proven_order.order.command
            require(command.variant == "Recover", "a recovery has some other order")
            ring, epoch = command.next.ring, max(command.next.epoch - 1, 0)
        if epoch >= committees[-1].epoch:
            turn_to(ring)
            successor, *others = check_epoch_change(committees[-1], epoch_change, has_orders)
            committees.append(successor)
            child = others[0] if others else None
    turn_to(certificate.header.ring)
    of_epoch = [committee for committee in committees if committee.epoch == certificate.header.epoch]
    require(of_epoch, "the epochs do not lead to the certificate's")
    check_certificate(of_epoch[0], certificate)
    return committees


def check_certificate(committee, certificate):
    """Step 4."""
    header, keys = certificate.header, {member.server: member.voting for member in committee.members}
    require(certificate.phase == 1, "the votes are not commit votes")
    for field in ("cluster", "ring", "epoch", "range", "ruleset", "era"):
        require(getattr(header, field) == getattr(committee, field), f"a header's {field} is not its committee's")
    signers = [vote.server for vote in certificate.votes]
    require(signers == sorted(set(signers) & set(keys)), "a signer is repeated, out of order, or no member")
    require(len(signers) >= (len(committee.members) - 1) // 3 * 2 + 1, "there are too few votes")

    statement = header.cluster + little(header.ring, 8) + little(header.epoch, 8) + b"\0\1"
    statement += little(certificate.view, 8) + little(header.height, 8) + H("keel/head/1", header.raw)
    digest = H("keel/statement/2", statement + little(header.era, 8)) if header.era else H("keel/statement/1", statement)
    for vote in certificate.votes:
        require(len(vote.path) <= 24, "a vote's path is too long")
        x = H("keel/list/leaf/1", digest)
        for sibling in vote.path:
            x = H("keel/list/inner/1", sibling.hash + x if sibling.variant == "Left" else x + sibling.hash)
        require(is_signed(keys[vote.server], x, vote.signature), "a vote's signature is wrong")


def get(answer: SimpleNamespace, file: tuple[int, bytes], part: int, key: bytes) -> bytes | None:
    """Step 5. A value in a section of the file's project, in the ring that holds the file."""
    return get_from(answer, file, b"\3" + file[0].to_bytes(16, "big") + bytes([part]), key)


def confirmed(proof: SimpleNamespace, file: tuple[int, bytes], variant: str) -> SimpleNamespace:
    """Step 5. What the request of a certificate or a citation attests."""
    request = proof.request
    attested: SimpleNamespace = request.op.attested
    is_about_it = (request.key.project, request.key.path) == file and attested.variant == variant
    require(is_about_it, "the request is about something else")
    key = request.expires.to_bytes(8, "big") + H("keel/request/1", request.raw)
    outcome = get_from(proof.answer, file, b"\1", key)
    require(outcome and outcome[0] == 0, "the ring did not confirm the request")
    return attested


def get_from(answer: SimpleNamespace, file: tuple[int, bytes], name: bytes, key: bytes | None) -> bytes | None:
    """Step 5. A value in the section of this name, in the ring that holds the file. With no key, the section's hash."""
    header = answer.certificate.header
    start, end = bounds(header.range)
    require(start <= file < end, "the key is outside the ring's range")
    nodes = {H("keel/node/1", node): node for node in answer.proof}

    def find(root, key):
        require(root in nodes, "the proof lacks a node")
        node, entries = Reader(nodes[root]), []
        level, _serial, _section = node.read("u8"), node.read("u64"), node.take(node.read("u8"))
        while node.at < len(node.data):
            key_length, value_length = node.read("u16"), node.read("u16")
            entries.append((node.take(key_length), node.take(value_length)))
        if level == 0:
            return dict(entries).get(key)
        require(entries, "a branch is empty")
        return find([value for index, (least, value) in enumerate(entries) if index == 0 or least <= key][-1], key)

    section = find(header.root, name)
    return section if key is None else section and find(section, key)


def copy_of(answer: SimpleNamespace, path: bytes) -> bytes | None:
    """Step 5. The catalog's copy of a record, if it has one."""
    layout = b"\3" + bytes(16) + b"\1\0"
    if not path.startswith((b"layout/", b"projects/")) or not get_from(answer, (0, path), layout, None):
        return None
    own = b"\x80" + H("keel/open-record/1", little(len(path), 4) + path)
    return get_from(answer, (0, path), layout if path.startswith(b"layout/") else own, path)


def look_up(answer, project, path, number=None):
    """Step 5. With no number, it returns the latest version."""

    def version(key: bytes, *parts: int) -> SimpleNamespace:
        found = next(filter(None, (get(answer, (project, path), part, key) for part in parts)), None)
        require(found, "the state has no such version")
        return Reader(found).read("Version")

    copy = copy_of(answer, path) if project == 0 else None
    latest = Reader(copy).read("Version") if copy else version(path, FILES, DELETED)
    if number in (None, latest.number):
        return latest
    count = number % 10**9
    require(number < latest.number and 1 <= count < latest.number % 10**9, "the state has no such version")
    old = version(bytes(byte + 1 for byte in path) + b"\0" + (2**64 - 1 - count).to_bytes(8, "big"), HISTORY, PINNED)
    require(old.number == number, "the state has no such version")
    return old


def check_epoch_change(present, epoch_change, has_orders):
    """Step 6. Returns the successors."""
    if epoch_change.variant == "Handover":
        successors = epoch_change.successors
        check_certificate(present, epoch_change.certificate)
        named = H("keel/successors/1", encode_list(successors))
        require(epoch_change.certificate.header.handover == named, "a handover names other successors")
        split = epoch_change.order if len(successors) == 2 or not present.ruleset else None
        require(len(successors) == (2 if split else 1), "only an ordered split has two successors")
        if present.ruleset and has_orders and not split:
            check_what_changes(present, successors[0], epoch_change.order)
    else:
        command = check_proven_order(present, epoch_change.proven_order)
        require(command.variant == "Recover", "a recovery has some other order")
        last, successors, split = command.last, [command.next], None
        if command.next.recovered_from is None:
            if command.next.range != last.range:
                successors.append(upper_half(last, command.next))
                check_halves(present, *successors)
            named = last.handover == H("keel/successors/1", encode_list(successors))
            require(named and (last.ring, last.epoch) == (present.ring, present.epoch), "it completes another handover")
        else:
            require(command.next.recovered_from == H("keel/head/1", last.raw), "a recovery names another header")
            require(command.next.appointment == epoch_change.proven_order.order.appointment, "it names other administrators")
        require(last.epoch <= present.epoch and (last.ring - present.ring) % 2**32 == 0, "its header does not fit")
    first, members = successors[0], successors[0].members
    if split:
        check_split(present, check_proven_order(present, split), *successors)
    elif len(successors) == 1:
        # A recovery from before a split takes the upper keys back.
        is_from_before = epoch_change.variant != "Handover" and first.era > present.era and last.epoch < present.epoch
        is_wider = first.range.start == present.range.start and bounds(first.range)[1] > bounds(present.range)[1]
        takes_back = is_from_before and first.range == last.range and is_wider
        require(first.cluster == present.cluster and (first.range == present.range or takes_back), "an epoch changes its ring's range")
    is_next = first.epoch == present.epoch + 1 or first.era > present.era
    require(first.ring == present.ring and is_next, "a successor is not the next epoch")
    is_handover = epoch_change.variant == "Handover"
    least = present.ruleset if is_handover else min(present.ruleset, max(last.ruleset, 3))
    require(least <= first.ruleset <= 5, "a ring goes back to earlier rules, or on to unknown ones")
    require(first.ruleset > 3 or not first.recovered_from_tail, "a committee has fields that its rules do not")
    if is_handover and has_orders:
        command = epoch_change.order and not epoch_change.order.decision and epoch_change.order.order.command
        if command and command.variant == "RaiseLevel":
            require(command.level == first.ruleset == present.ruleset + 1, "no order raises a handover's level")
        else:
            require(first.ruleset <= max(present.ruleset, 3), "no order raises a handover's level")
    require(first.ruleset or not first.era, "the first rules have no eras")
    begins_an_era = epoch_change.variant != "Handover" and first.recovered_from is not None and first.ruleset
    require(first.era > present.era if begins_an_era else first.era == present.era, "only a recovery begins an era, and it must")
    require(len(members) in (4, 7, 10), "a ring must have 4, 7 or 10 members")
    for field in ("server", "site", "voting"):
        require(len({getattr(it, field) for it in members}) == len(members), f"two members share a {field}")
    points = filter(None, (decode_point(member.voting) for member in members))
    require(not any(map(has_small_order, points)), "anyone could sign with a member's key")
    return successors


def check_what_changes(present: SimpleNamespace, first: SimpleNamespace, order: SimpleNamespace | None) -> None:
    """Step 6, for a handover with one successor."""

    def seats(members: list[SimpleNamespace]) -> list[tuple[int, int, bytes]]:
        return [(it.server, it.site, it.identity) for it in members]

    def anchor_of(committee: SimpleNamespace) -> tuple[int, bytes | None]:
        return (committee.anchor.epoch, committee.anchor.digest) if committee.anchor else (0, None)

    seating, appointment, anchor = present.recovered_from or present.seated, present.appointment, anchor_of(present)
    has_its_seats = seats(first.members) == seats(present.members) and (first.recovered_from or first.seated) == seating
    if order and order.rotations and [*order.rotations, order.order][1].appointment is None:
        check_repetition(present, order)
        appointment = order_digest(order.order)
    elif order:
        command = check_proven_order(present, order)
        if command.variant == "ChangeMembers":
            change, staying = command.member_change, {it.server: it for it in present.members}
            is_ours = (change.ring, change.seating, getattr(change, "from")) == (present.ring, seating, [*staying])
            may_resize = not order.decision or len(first.members) == len(present.members)
            ordered = seats([staying.get(it.server, it) for it in change.to])
            has_its_seats = is_ours and may_resize and seats(first.members) == ordered
        elif command.variant == "MoveAnchor":
            require(order.decision and command.ring == present.ring, "the order is not for this ring's anchor")
            catalog = check_decision(present, order)
            require(catalog.epoch > anchor[0], "an anchor moves back")
            anchor = catalog.epoch, anchor_digest(order, catalog)
        elif command.variant != "RaiseLevel":
            check_rotations(present, order.founding_summary.administrators, [*order.rotations, order.order])
            appointment = order_digest(order.order)
    require(has_its_seats, "no order gives a handover's members their seats")
    require(first.appointment == appointment, "no order appoints a handover's administrators")
    require(anchor_of(first) == anchor, "nothing proves a handover's anchor")


def check_split(present, command, lower, upper):
    is_ours = command.variant == "Split" and (command.split.ring, command.split.range) == (present.ring, present.range)
    require(is_ours, "the order is not for this split")
    check_halves(present, lower, upper)


def child_ring(parent):
    branch = int.from_bytes(H("keel/offshoot/1", little(parent.ring, 8) + parent.range.raw)[:4], "big")
    return max(branch, 1) << 32 | parent.ring % 2**32


def upper_half(last, lower):
    """The second successor of a split that a recovery completes, whose order has only the first."""
    start = lower.cluster + little(child_ring(last), 8) + little(lower.epoch, 8)
    rest = lower.raw[len(start) + len(lower.range.raw) :]
    return decode("Committee", start + lower.range.end.raw + last.range.end.raw + rest)


def check_halves(present, lower, upper):
    (start, end), (at, _) = bounds(present.range), bounds(upper.range)
    require(start < at < end and len(at[1]) <= 1024, "a split's boundary is outside its ring")
    require((bounds(lower.range), bounds(upper.range)) == ([start, at], [at, end]), "the halves are not the ring")
    require(upper.ring == child_ring(present), "the new ring has the wrong number")
    expected = (present.cluster, present.epoch + 1, upper.first_view, None, present.appointment, present.members)
    for half in (lower, upper):
        found = (half.cluster, half.epoch, half.first_view, half.recovered_from, half.appointment, half.members)
        require(found == expected, "a split changes more than the range")
        require(half.recovered_from_tail == present.recovered_from_tail, "a split changes more than the range")
        require((half.ruleset, half.era) == (present.ruleset, present.era), "a split changes more than the range")
        require(half.seated == (present.recovered_from or present.seated), "a split changes more than the range")


def order_digest(order):
    planned = encode_option(order.appointment) + little(order.planned, 8)
    return H("keel/order/2", order.cluster + planned + order.command.raw)


def anchor_digest(proven_order, catalog):
    return H("keel/anchor/1", order_digest(proven_order.order) + catalog.raw)


def check_order(present, administrators, order):
    require(order.cluster == present.cluster and len(order.signatures) <= 64, "an order is malformed")
    first = {it.key: it.signature for it in reversed(order.signatures) if it.key in administrators.keys}
    require(len(first) >= max(administrators.threshold, 1), "too few administrators signed an order")
    require(all(is_signed(key, order_digest(order), first[key]) for key in first), "an order's signature is wrong")


def check_rotations(present, administrators, rotations):
    """Returns the last administrators."""
    start = 1
    if rotations and rotations[0].appointment is not None:
        require(present.appointment is not None and present.ruleset >= 3, "the first changes are left out")
        require(len(rotations) >= 8, "too many changes are left out")
        first = first_published(rotations[0], "Administrators")
        start, administrators = first.replaces % 10**9 + 1, first.record.administrators
        check_order(present, administrators, rotations[0])
        rotations = rotations[1:]
    for number, rotation in enumerate(rotations, start):
        check_order(present, administrators, rotation)
        published = first_published(rotation, "Administrators")
        require(published.replaces % 10**9 == number, "a change of administrators is out of place")
        administrators = published.record.administrators
        check_order(present, administrators, rotation)
    return administrators


def check_repetition(present: SimpleNamespace, proven_order: SimpleNamespace) -> None:
    """Step 6. A ring that has kept a lost change of administrators goes on to its repetition."""
    lost, *rotations = *proven_order.rotations, proven_order.order
    is_ours = H("keel/founding/1", proven_order.founding_summary.raw) == present.cluster and not proven_order.decision
    require(is_ours and present.ruleset >= 4 and present.appointment == order_digest(lost), "it is not the ring's change")
    require(present.appointment not in map(order_digest, rotations), "the change is not lost")
    check_rotations(present, proven_order.founding_summary.administrators, rotations)
    ours = first_published(lost, "Administrators").record.administrators
    later = [first_published(it, "Administrators").record.administrators for it in rotations if it.planned > lost.planned]
    require(any(set(it.keys) <= set(ours.keys) and it.threshold >= ours.threshold for it in later), "it is no repetition")


def check_proven_order(present, proven_order):
    """Step 7. Returns the command."""
    cluster = H("keel/founding/1", proven_order.founding_summary.raw)
    require(cluster == present.cluster, "a proven order is from another cluster")
    appointments = [None, *map(order_digest, proven_order.rotations)]
    require(present.appointment in appointments, "the administrators were replaced")
    administrators = check_rotations(present, proven_order.founding_summary.administrators, proven_order.rotations)
    order, command = proven_order.order, proven_order.order.command
    if command.variant == "FoundingPolicy":
        is_plain = (order.cluster, order.appointment, order.planned) == (cluster, None, 0) and not order.signatures
        layout = H("keel/layout/2", command.document + command.catalog.raw)
        require(is_plain and layout == proven_order.founding_summary.layout, "the cluster was not founded with this policy")
    else:
        check_order(present, administrators, order)
    named = [order.appointment for order in (*proven_order.rotations, proven_order.order)]
    skipped = 1 if proven_order.rotations else 0
    require(named[skipped:] == appointments[skipped:], "an order was signed under other administrators")
    if proven_order.decision:
        check_decision(present, proven_order)
        return proven_order.decision.command
    return proven_order.order.command


def first_published(order, variant):
    records = order.command.records if order.command.variant == "Publish" else []
    matches = [it for it in records if it.record.variant == variant]
    require(matches, f"an order publishes no {variant} record")
    return matches[0]


def check_decision(present, proven_order):
    """Returns the committee of the catalog that decided."""
    order, decision = proven_order.order, proven_order.decision
    if order.command.variant == "FoundingPolicy":
        policy = SimpleNamespace(catalog=planned_committee(order.cluster, order.command.catalog), paused=False)
    else:
        policy = first_published(order, "Policy").record
    command = decision.command
    require(policy.catalog.appointment == proven_order.order.appointment, "the policy has lapsed")
    require(len(proven_order.raw) <= 49152, "a proven order with a decision is too large")
    is_allowed = not policy.paused and command.variant in ("Split", "ChangeMembers", "MoveAnchor")
    require(is_allowed, "the policy does not allow this")
    reader, start = Reader(decision.epoch_changes), policy.catalog
    epoch_changes = reader.read("[EpochChange]")
    if rest := reader.data[reader.at :]:
        start = decode("Committee", rest)
        anchor = present.anchor and (present.anchor.epoch, present.anchor.digest)
        is_anchor = anchor == (start.epoch, anchor_digest(proven_order, start))
        is_believed = is_anchor or (present.ring == 0 and start == present)
        require(present.ruleset and is_believed, "a decision's proof begins at an unknown committee")
    nested = [it.order if it.variant == "Handover" else it.proven_order.decision for it in epoch_changes]
    require(not any(nested), "the catalog's own epochs come with an order or a decision")
    catalogs = check_answer(start, epoch_changes, decision.certificate, has_orders=False)
    catalog = catalogs[-1]
    require(catalog.epoch == decision.certificate.header.epoch, "a decision is from a past epoch of the catalog")
    require(len(catalogs) == 1 + len(epoch_changes), "a decision holds epochs that it does not need")
    if command.variant == "MoveAnchor":
        return catalog
    field = "split" if command.variant == "Split" else "member_change"
    change = getattr(command, field)
    branch, founded = divmod(change.ring, 2**32)
    path = f"balance/decisions/{founded}" + (f"-{branch:08x}" if branch else "")
    record = record_in(look_up(decision, 0, path.encode()))
    is_open = record.variant == "Decision" and record.status == 0
    require(is_open and getattr(record.change, field, None) == change, "the catalog did not decide this")
    return catalog


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    try:
        print(json.dumps(check_file(Path(sys.argv[1]).read_text(), bytes.fromhex(sys.argv[2]))))
    except OtherFormat as why:
        print(f"cannot check {sys.argv[1]}: {why}", file=sys.stderr)
        sys.exit(2)
    except (Invalid, OSError, ValueError) as why:
        sys.exit(f"{sys.argv[1]} proves nothing: {why}")
