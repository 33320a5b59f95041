#!/usr/bin/env python3
"""Probes in which robbed servers listen, forge and garble. It needs root. `forgeries.py NAME OUT [--doctored]`

With `--doctored`, each gives the thief more than the promise allows, or spoils its situation, and must fail.
CHECK_SEED seeds their choices, and CHECK_ROUNDS is how many times 20 s `garbled` and `junk` last.
"""

import probes  # First, since it enters the private namespaces.

import collections, contextlib, hashlib, http.client, io, itertools, os, re, shutil, signal, socket, subprocess, time

import botocore.auth, botocore.awsrequest, botocore.credentials

import forger, stranger
import load as L
from edges import Bystander, healthy, meanwhile, peak_mib, project, quietly, rng, users
from flood import digest, public
from forger import blob, document, in_background, key_in, many, u32, u64, u128
from probes import DOCTORED, SIX, cluster, expect, keel, members, ring_of, status
from stranger import Connection, frame
from world import Server, each, now, sh

secret_of = lambda user: key_in(user.profile / "user.key")
ring_number = lambda ring: int(ring.partition("-")[2] or "0", 16) << 32 | int(ring.partition("-")[0])


def certificate(user, url):
    user.insist("certificate", "export", url, path := user.home / os.urandom(4).hex())
    return document(path, "SaveProof")


def project_id(proof):
    return forger.record_in(forger.look_up(proof.project.answer, 0, proof.project.path)).project.id


def delegation_of(cluster, user, link):
    return forger.delegation(cluster, user, public(link))


def id_of(user):
    return bytes.fromhex(user.insist("whoami")[0]["cluster"])


def tap(servers):
    """Gives a way to get every message that the servers have had since."""
    for server in servers:
        server.tapped = True
    each(Server.stop, servers), each(Server.start, servers), healthy(servers)
    return lambda: b"".join((server.folder / "received").read_bytes() for server in servers)


def marked(mark, size):
    """Wherever a chunk of it begins, a whole mark is within 80 bytes."""
    return b"".join(f"MARK<{mark}>".encode() + os.urandom(8) for _ in range(size // (14 + len(mark)) + 1))


def former_member():
    """P51, P54: all servers pool what they hear and store, with a former member's key. Writers that were running miss the `unshare`."""
    w = cluster(SIX[:4], ["boston"])
    heard, cache = tap(w.servers), w.servers[-1]
    (ann, bob, dee), (cy,) = users(w, "bergen", "ann", "bob", "dee"), users(w, "boston", "cy")
    project(ann, "secret", dee, flags=["--private", "--no-recovery-key"]), project(ann, "open")
    ann.insist("unshare", "secret", dee.key)  # The search needs a generation above 0.
    bob.join(ann, "secret"), cy.join(ann, "secret"), keel(None, "admin", "split", "--at", "secret/m")
    keel(ann, "cp", "-", "keel://open/a", content=marked("public", 100))
    s3, site, sent = L.Gateway(cy, 9000).s3, L.Site(cy, 9003), {}

    def saves(when):
        """In every way that there is, with marks in the metadata too."""
        data = lambda path, size: sent.setdefault(f"{when}{path}", marked(when + path, size))
        (folder := cy.home / when).mkdir(), (folder / "synced").write_bytes(marked(f"{when}sync", 3000)), (folder / "link").symlink_to(f"MARK<{when}link>")
        (large := cy.home / f"{when}large").write_bytes(data("large", 3_000_000))
        jobs = [
            lambda: s3.put_object(Bucket="secret", Key=f"{when}s3", Body=data("s3", 900), Metadata={"note": "MARK<label>"}, ContentType="MARK<type>"),
            lambda: s3.upload_fileobj(io.BytesIO(data("parts", 9_000_000)), "secret", f"{when}parts", {"Metadata": {"note": "MARK<label>"}}),
            lambda: site.call("put", ("secret", f"{when}web"), "PUT", "content", "&latest=0", data("web", 70_000)),
            lambda: keel(cy, "cp", "-", f"keel://secret/{when}small", content=data("small", 100)),
            lambda: keel(cy, "cp", large, f"keel://secret/{when}large"),
            lambda: keel(cy, "sync", folder, f"keel://secret/z{when}"),
        ]
        each(lambda job: job(), jobs)

    saves("before")
    pipe = w.spawn([*w.desks["boston"].enter, "keel", "cp", "-", "keel://secret/pipe"], stdin=subprocess.PIPE, env={**os.environ, "KEEL_HOME": str(cy.profile)})
    pipe.stdin.write(first := marked("beforepipe", 6_000_000)), pipe.stdin.flush()
    w.cut("stale", [pair for s in w.primaries for pair in ((s, cache), (cache, s))])  # Cy's nearest server never hears of the new key.
    with meanwhile(lambda: s3.put_object(Bucket="secret", Key="busy", Body=b"x")):
        members(ring_of(ann, "keel://secret/first"))[0].cut_power()
        expect("the probe", keel(ann, "unshare", "secret", bob.key)[0] == 0, "Bob is removed")
        pipe.stdin.write(second := marked("afterpipe", 6_000_000)), pipe.stdin.close()
    saves("after")
    DOCTORED and keel(ann, "cp", "-", "keel://open/leak", content=sent["aftersmall"])
    sent["pipe"] = first + second
    expect("the probe", pipe.wait() == 0, "the upload that began before the change ends well")
    w.cut("stale", []), each(Server.start, w.servers)
    (fay,) = users(w, "bergen", "fay")
    fay.join(ann, "secret")
    expect("P54", all(quietly(fay, "cat", f"keel://secret/{path}")[:2] == (0, data) for path, data in sent.items()), f"a new member reads all {len(sent)} files, under both keys")
    everything = heard() + b"".join(path.read_bytes().rstrip(b"\0") for s in w.servers for path in s.data.rglob("*") if path.is_file())
    plain = set(re.findall(rb"MARK<(\w+)>", everything))
    expect("P51", plain == {b"public"}, f"in {len(everything) >> 20} MiB of messages and disks, the only marks are {sorted(plain)[:5]}")
    sums = lambda data: [form for hashed in (hashlib.md5(data), hashlib.sha256(data), forger.blake3.blake3(data)) for form in (hashed.digest(), hashed.hexdigest().encode())]
    expect("P51", not any(form in everything for path in ("beforesmall", "afters3", "afterweb") for form in sums(sent[path])), "nor is a file's MD5, SHA-256 or BLAKE3 there")
    number = project_id(certificate(ann, "keel://secret/first"))
    opened = lambda user: forger.decrypted_marks(forger.unwrapped_keys(secret_of(user), number, everything), everything)
    bobs, cys = opened(bob), opened(cy)
    expect("the probe", {"beforesmall", "beforelarge", "beforepipe"} <= bobs and {"aftersmall", "afterlarge", "afterparts", "afterpipe", "afterweb"} <= cys, f"Bob's key opens {sorted(bobs)}, and a member's the later ones too")
    expect("P54", not any("after" in mark for mark in (cys if DOCTORED else bobs)), "the former member's key opens nothing that was sent after `unshare` returned")


def forged_keyring():
    """P52: the ring certifies forged entries that name Eve as a holder. If a client believed one, its next key would be wrapped for her."""
    w = cluster(SIX[:4], [])
    heard = tap(w.servers)
    ann, bob, cy, dee, eve = users(w, "bergen", "ann", "bob", "cy", "dee", "eve")
    ring, ours = project(ann, "secret", bob, dee, flags=["--private", "--no-recovery-key"]), id_of(ann)
    ann.insist("share", "secret", cy.key, "--right", "owner"), ann.insist("unshare", "secret", cy.key)
    fingerprint = re.search(r"([0-9a-f]+)-([0-9a-f]{64})", quietly(ann, "project", "show", "secret")[1])
    number, parent = int(fingerprint[1], 16), b"\1" + bytes.fromhex(fingerprint[2])
    keel(None, "admin", "set-owner", "secret", "eve")  # So that honest members append her entries, as robbed ones would.
    holders = many([public(secret_of(eve)) + b"\1" + os.urandom(80)])
    forgeries = [  # The author that it names, who signs it, and its parent.
        (eve, eve, parent), (ann, eve, parent), (bob, bob, parent), (cy, cy, parent), (eve, eve, b"\0" + blob(b"secret") + u64(0)), (ann, ann if DOCTORED else cy, parent),
    ]
    for position, (author, signer, parent) in enumerate(forgeries, 5):
        entry = bytes.fromhex(author.key) + parent + b"\0" + holders
        entry += secret_of(signer).sign(digest(b"keel/keyring/1", ours + u128(number) + u64(position) + entry))
        request = forger.submit(ours, secret_of(eve), ring_number(ring), u128(number) + blob(b""), b"\x17" + u64(position) + blob(entry) + u32(0))
        kept = forger.send(ours, secret_of(eve), members(ring), request)
        time.sleep(1.5)
    keel(ann, "unshare", "secret", dee.key)
    expect("the probe", re.search(re.escape(u128(number) + blob(b"") + b"\x17" + u64(position + 1)), heard()), "the ring has taken all six, since Ann's next entry comes after them")
    codes = [keel(user, "cp", "-", f"keel://secret/{user.name}", content=marked(user.name, 100))[0] for user in (ann, bob)]
    expect("P52", codes == [0, 0] and keel(ann, "cat", "keel://secret/bob")[0] == 0, "the members go on")
    expect("the probe", len(forger.unwrapped_keys(secret_of(bob), number, heard())) == 3, "each of the three keys was wrapped for Bob")
    expect("P52", not forger.unwrapped_keys(secret_of(eve), number, heard()) and keel(eve, "cat", "keel://secret/ann")[0] != 0, "and none for Eve")


def ring_orders():
    """P49: orders to a ring go straight to its servers, with too few keys, with retired keys, and again after they were undone."""
    w = cluster(SIX[:4] + ["boston"], [])
    heard = tap(w.servers)
    ann, bob, eve = users(w, "bergen", "ann", "bob", "eve")
    ring, ours = project(ann, "p"), id_of(ann)
    ann.insist("share", "p", bob.key, "--right", "read")
    files, retired = [w.scratch / f"key{n}" for n in (0, 1)], key_in(w.admin / "user.key")
    signers = [w.keel(w.admin, "admin", "keygen", file)[1].split()[-1][-64:] for file in files]
    one, two, both = *map(key_in, files), [word for file in files for word in ("--key", file)]
    expect("the probe", keel(None, "admin", "rotate", "--threshold", 2, *signers, *both)[0] == 0, "two new administrators, who must both sign")
    number, summary = project_id(certificate(ann, "keel://p/first")), many([public(retired)]) + b"\1"

    def proven_orders():
        found, data = [], heard()
        for at in re.finditer(re.escape(summary), data):
            with contextlib.suppress(forger.Invalid):
                found.append(forger.Reader(data[at.start() : at.start() + 50_000]).read("ProvenOrder"))
        return found

    def planned(*words):
        sh(f"rm -rf {w.admin}/orders")
        keel(None, "admin", *words, "--key", files[0], limit=4)
        orders = document(next((w.admin / "orders").glob("*.keel")), "[Order]")
        return next(it for it in orders if it.command.variant != "ChangeMembers" or it.command.member_change.ring == int(ring))

    def signed(order, keys, is_rotated=True):
        body = ours + (b"\1" + order.appointment if is_rotated else b"\0") + u64(order.planned) + order.command.raw
        signatures = many([public(key) + key.sign(digest(b"keel/order/2", body)) for key in keys])
        return model.founding_summary.raw + many([it.raw for it in model.rotations] * is_rotated) + body + signatures + b"\0"

    def deliver(kind, proven):
        """As a request of the user whom it favours, and of an administrator, or as an instruction, to each ring of the project."""
        kept = []
        for path in ("first", "z")[: 1 + any("-" in it["ring"] for it in status()[1]["rings"])]:
            answer = certificate(ann, f"keel://p/{path}").answer
            to = answer.certificate.header.ring
            for author in (secret_of(eve), one, retired):
                op = {"Split": 14, "SetOwner": 21, "SetCap": 26}.get(kind)
                request = lambda it: forger.submit(ours, author, to, u128(number) + blob(path.encode()), bytes([op]) + it)
                instruction = lambda it: b"\0\6" + u64(2) + u64(to) + it + many([change.raw for change in changes_of(answer)]) + b"\0"
                kept += forger.send(ours, author, w.servers, *[form(it) for it in proven for form in [instruction] + [request] * bool(op)])
        time.sleep(6)

    def changes_of(answer):
        """The certificate leaves out those that the catalog knows of, and so they are taken from what the servers have heard."""
        found, data = {}, heard()
        for at in re.finditer(b"(?s)\0\1.{8}" + re.escape(ours + u64(answer.certificate.header.ring % 2**32)), data):
            with contextlib.suppress(forger.Invalid):
                change = forger.Reader(data[at.start() : at.start() + 50_000]).read("EpochChange")
                if change.certificate.header.handover == digest(b"keel/successors/1", many([it.raw for it in change.successors])):
                    found[change.certificate.header.epoch] = change
        return [found[epoch] for epoch in sorted(found)]

    keel(None, "admin", "set-quota", "p", "1TB", *both)
    model, seated = proven_orders()[-1], lambda: {s.name for s in members(ring)}
    saves = lambda path: keel(ann, "--timeout", 8, "cp", "-", f"keel://p/{path}", content=b"x" * 100)[0]
    leaver, joiner = sorted(("boston-p1", "boston-p2"), key=lambda name: name not in seated())

    def owner_order():
        order = planned("set-owner", "p", "eve")
        order.command.raw = order.command.raw[:-32] + bytes.fromhex(eve.key)  # She is to submit it herself.
        return order

    def fence():
        order = planned("set-quota", "p", "5B")
        order.command.variant, order.command.raw = "Fence", b"\2" + u64(int(ring)) + u64(next(it["epoch"] for it in status()[1]["rings"] if it["ring"] == ring))
        return order

    def try_out(order, is_obeyed):
        kind = order.command.variant
        weak = [signed(order, keys) for keys in ([], [one], [one, one], [one, secret_of(eve)], [one, retired], [retired])] + [signed(order, [retired], False)]
        deliver(kind, weak + [signed(order, [one, two])] * DOCTORED)
        expect("P49", not is_obeyed(), f"{kind}: seven orders with too few or retired keys change nothing")
        deliver(kind, [genuine := signed(order, [one, two])])
        expect("the probe", is_obeyed(), f"{kind}: with both keys it is obeyed")
        return lambda: deliver(kind, [genuine])

    is_owner, is_capped = lambda: any(keel(eve, "ls", f"keel://p/{path}")[0] == 0 for path in ("first", "z")), lambda: 6 in (saves("a"), saves("z"))
    again = [try_out(owner_order(), is_owner)]
    ann.insist("unshare", "p", eve.key)
    again += [try_out(planned("set-quota", "p", "1B"), is_capped)]
    keel(None, "admin", "set-quota", "p", "unlimited", *both), saves("z")
    again += [try_out(planned("drain", leaver), lambda: joiner in seated())]
    keel(None, "admin", "drain", joiner, *both)
    for when in ("once they are undone", "after a split and a power cut"):
        [replay() for replay in again]
        expect("P49", not is_owner() and not is_capped() and joiner not in seated(), f"replays of those three change nothing, {when}")
        if "undone" in when:
            try_out(planned("split", "--at", "p/m"), lambda: "-" in ring_of(ann, "keel://p/z"))
            each(Server.cut_power, w.servers), each(Server.start, w.servers), healthy(w.servers)
    takeovers = [[it["owner"] for it in user.insist("project", "show", "p")[0]["takeovers"]] for user in (ann, bob)]
    expect("P49", takeovers == [[eve.key]] * 2, "the owner and a mere reader both still see the takeover")
    DOCTORED or try_out(fence(), lambda: saves("a") != 0)


def stolen_ring():
    """P56: with a quorum of one ring's voting keys, a thief forges epochs that claim another ring, and shows them to clients and servers."""
    w = cluster(SIX * 2, ["bergen", "boston"])
    (ann, cy), (bob,), fake = users(w, "bergen", "ann", "cy"), users(w, "boston", "bob"), w.hosts["bergen-s1"]
    ring, ours = project(bob, "p", ann, cy), id_of(ann)  # At home with the catalog, so that some quorum shares one member with both.
    old = certificate(ann, "keel://p/first")
    keel(ann, "cp", "-", "keel://p/first", content=b"second")
    leaf = lambda section, key, value: bytes(9) + bytes([len(section)]) + section + u32(len(key) | len(value) << 16) + key + value
    files = leaf(section := b"\3" + project_id(old).to_bytes(16, "big") + b"\1", b"first", old.request.op.attested.version.raw)
    nodes = [leaf(b"", section, digest(b"keel/node/1", files)), files]  # A state that has only the old version.
    plans, victim, root = {plan.ring: plan for plan in old.founding.rings}, int(ring), digest(b"keel/node/1", nodes[0])
    shared = lambda three, ring: len({it.server for it in three} & {it.server for it in plans[ring].members})
    triples = [(plan, three) for plan in plans.values() if len(plan.members) == 4 for three in itertools.combinations(plan.members, 3)]
    prey, three = next(it for it in triples if it[0].ring and (it[0].ring == victim if DOCTORED else shared(it[1], victim) == 1 and shared(it[1], 0) <= 1))
    robbed = [next(s for s in w.servers if s.id == member.server) for member in three]
    voters = {s.id: forger.voting_key(s, member.voting) for s, member in zip(robbed, three)}
    span = lambda first, past: u128(first << 96) + blob(b"") + u128(past << 96) + blob(b"")
    own, theirs, wide = span(prey.ring, prey.ring + 1), span(victim, victim + 1), span(min(prey.ring, victim), max(prey.ring, victim) + 1)
    committee = lambda ring, span: ours + u64(ring) + u64(1) + span + u64(1001) + b"\2" + forger.RULES + b"\0\0" + many([it.raw for it in prey.members])
    handover = lambda ring, span, *successors: [b"\0" + forger.certify(voters, ours, ring, 0, 10**6, span, root, successors) + many(successors) + b"\0"]
    forgeries = {  # The changes of epoch, and the ring, epoch and range of the header that shows the old version.
        "a header of the other ring": ([], victim, 0, theirs),
        "a header with the other ring's range": ([], prey.ring, 0, theirs),
        "a handover that widens the range": (handover(prey.ring, own, committee(prey.ring, wide)), prey.ring, 1, wide),
        "a handover to the other ring": (handover(prey.ring, own, committee(victim, theirs)), victim, 1, theirs),
        "a split with no order": (handover(prey.ring, own, committee(prey.ring, own), committee(victim, theirs)), victim, 1, theirs),
        "a handover of the other ring": (handover(victim, theirs, committee(victim, theirs)), victim, 1, theirs),
        "a valid handover, and a header outside it": (handover(prey.ring, own, committee(prey.ring, own)), prey.ring, 1, own),
    }
    served, colleague = collections.Counter(), Bystander(bob, "p")

    def serve(connection):
        connection.send(frame(b"\1"))
        while message := connection.receive():
            if message[:2] == b"\1\0":
                is_wanted = message[106:114] == u64(victim)
                served[name] += is_wanted
                reply = b"\6\3" + many(changes) if is_redirect else b"\0" + tip() + many([blob(node) for node in nodes]) + b"\0\0"
                connection.send(frame(b"\3" + message[2:10] + (reply if is_wanted else b"\6\0")))

    name, changes, is_redirect = None, [], True
    forger.impersonate(fake, serve)
    with meanwhile(colleague):
        for name, (changes, to, epoch, claimed) in forgeries.items():
            tip, seen = lambda: many(changes) + forger.certify(voters, ours, to, epoch, 10**6 + 1, claimed, root, term=old.answer.certificate.header.term), []
            pushes = [b"\1\3" + u64(it) + body for it in {victim, prey.ring} for body in (b"\1" + u32(0) + tip() + b"\0", b"\3" + tip())]
            kept = [Connection((s.ip, 7400), ours, key=key_in(thief.folder / "identity.key"), server_id=thief.id) for thief in robbed for s in w.servers if s not in robbed + [fake]]
            [connection.send(b"".join(map(frame, pushes))) for connection in kept]
            announcements = [forger.submit(ours, secret_of(cy), 0, u128(0) + blob(b""), b"\x08" + u64(it) + many(changes)) for it in {victim, prey.ring}]
            kept += forger.send(ours, secret_of(cy), members("0"), *announcements)
            for is_redirect in (False, True):
                for user, flags in itertools.product((ann, cy), (["--max-stale", 5], [])):
                    sh(f"rm -rf {w.scratch}/copy; cp -a {user.profile} {w.scratch}/copy")  # Which has not yet caught the liar.
                    for _ in range(2):
                        code, said, _ = w.keel(w.scratch / "copy", *flags, "stat", "keel://p/first", site="bergen")
                        seen.append(code or L.objects(said)[0]["version"] * 100)
            expect("the probe", served[name], f"{served[name]} replies are forged")
            expect("P56", set(seen) == {200}, f"{name}: every read gives version 2: {seen}")
            if DOCTORED:
                return
    colleague.judge("P56", "meanwhile")
    (late,) = users(w, "boston", "late")
    late.join(bob, "p")
    expect("P56", keel(late, "cat", "keel://p/first")[1] == "second" and {s.id for s in members(ring)} == {it.server for it in plans[victim].members}, "a new user finds the true ring")
    print([finding["text"] for finding in status()[1]["findings"]])


def garble(message):
    data = bytearray(message)
    for _ in range(rng.choice([1, 1, 1, 2, 5])):
        at, width = rng.randrange(min(len(data), rng.choice([40, 200, 1000, 10**9])) or 1), rng.choice([1, 1, 4, 8])
        extreme = rng.choice([bytes(width), b"\xff" * width, b"\xff" * (width - 1) + b"\x7f", b"\1" + bytes(width - 1), bytes([rng.randrange(40)]), rng.randbytes(width)])
        data[at : at + len(extreme)] = extreme if rng.random() < 0.95 else data[rng.randrange(len(data) or 1) :][: rng.randrange(300)]
    return bytes(data)


def garbled():
    """P39, P40, P79: a member and a cache garble their replies, and flood all servers with true messages, garbled. So does a user, who signs hers."""
    w = cluster(SIX[:5], ["bergen", "boston"])
    ann, eve = users(w, "bergen", "ann", "eve")
    ring, ours, link = project(ann, "p"), id_of(ann), forger.ed25519.Ed25519PrivateKey.generate()
    project(ann, "secret", flags=["--private", "--no-recovery-key"]), project(eve, "own"), project(eve, "hidden", flags=["--private", "--no-recovery-key"])
    liars, keys = [w.hosts["bergen-p1"], w.hosts["bergen-s1"]], [secret_of(ann), secret_of(eve), key_in(w.admin / "user.key")]
    identities = {public(key): (key, s.id) for s in w.servers for key in [key_in(s.folder / "identity.key")]}
    corpus, counts, hers = {who: collections.defaultdict(list) for who in ("server", "user")}, collections.Counter(), delegation_of(ours, keys[1], link)

    def relay(liar, connection):
        key, server_id = identities.get(connection.peer, (link, None))
        behind = Connection((liar.ip, 7402), ours, lane=connection.hello[34], stripe=connection.hello[35], key=key, server_id=server_id, timeout=None)
        passes = [(forger.delegation(ours, user, connection.peer), delegation_of(ours, user, link)) for user in keys] * (server_id is None)

        def back():
            connection.send(frame(behind.receive()))
            while reply := behind.receive():
                counts["replies"] += (is_garbled := rng.random() < 0.6)
                connection.send(frame(reply[:9] + garble(reply[9:]) if is_garbled else reply))

        in_background(back)
        try:
            while True:
                message = copy = connection.receive()
                for theirs, mine in passes:
                    message, copy = message.replace(theirs, mine), copy.replace(theirs, hers)
                behind.send(frame(message))
                kind = copy[:2] + {b"\0\3": copy[18:19], b"\1\3": copy[10:11]}.get(copy[:2], b"")
                if copy[:2] == b"\0\0":  # Only Eve's own requests are hers to sign again.
                    copy = copy[:26] + b"\0" + copy[27 + 16 * copy[26] :]  # Without its floor.
                    kind = copy[:2] + copy[127 + int.from_bytes(copy[123:127], "little") :][:1] if copy[59:91] == public(keys[1]) else None
                if kind and len(copy) < 300_000:
                    (kept := corpus["user" if server_id is None else "server"][kind]).append(copy)
                    len(kept) > 30 and kept.pop(rng.randrange(30))
        finally:
            behind.socket.shutdown(2)

    def signed_again(submit):
        for end in range(128, min(len(submit) - 64, 3000)):
            with contextlib.suppress(Exception):
                keys[1].public_key().verify(submit[end : end + 64], digest(b"keel/request/1", submit[27:end]))
                request = submit[27:91] + forger.micros(60) + os.urandom(8) + submit[107:123] + garble(submit[123:end])
                counts["signed"] += 1
                return submit[:27] + request + keys[1].sign(digest(b"keel/request/1", request)) + submit[end + 64 :]
        return garble(submit)

    def pester(liar):
        """As that server, or as Eve if there is none. An undecodable message may end the connection, so each has only some."""
        kinds, target = list(corpus["server" if liar else "user"].values()), rng.choice([s for s in w.servers if s not in liars])
        picked = [rng.choice(rng.choice(kinds) or [b"\0"]) for _ in range(rng.choice([3, 20, 200 if liar else 5]) * bool(kinds))]
        picked = [it if rng.random() < 0.3 else signed_again(it) if it[:2] == b"\0\0" else garble(it) for it in picked]
        with contextlib.suppress(OSError):
            key = key_in(liar.folder / "identity.key") if liar else link
            connection = Connection((target.ip, 7400), ours, lane=rng.choice([0, 1, 1, 1, 2]) if liar else 1, key=key, server_id=liar and liar.id, timeout=2)
            connection.send(b"".join(map(frame, [greeting] * (not liar) + picked)))
            counts[liar.name if liar else "eve"] += len(picked)
        time.sleep(0.02)

    def eves_work():
        name, path = rng.choice(["own", "hidden"]), f"{rng.choice('az')}{rng.randrange(3)}"
        url = f"keel://{name}/{path}"
        words = rng.choice([["cp", "-", url]] * 3 + [["rm", url], ["mv", url, url + "x"], ["restore", url], ["log", url], ["rm", "--erase-version", 1, url], ["ls", "-r", f"keel://{name}"], ["cat", "--range", "5-70000", url],
            ["project", "set", name, "--quota", "1GB", "--keep-versions", 5], ["share", name, ann.key], ["project", "create", f"x{rng.randrange(9)}"], ["project", "rm", f"x{rng.randrange(9)}"]])
        tool(eve.profile, *words, content=os.urandom(rng.choice([100, 200_000])) * ("cp" in words))

    def tool(profile, *words, content=b""):
        code, said, err = w.keel(profile, *words, site="bergen", content=content, limit=100)
        if code is None or not 0 <= code <= 8 or "panicked" in err:
            crashes.append((words, code, err[-600:]))
        counts[f"{words[0]} {code}"] += words[0] in ("status", "doctor", "admin")
        return code, err

    def operate():
        words = next(chores)
        code, err = tool(w.admin, *words)
        code in ((0, 8) if words[0] != "admin" else (0,)) or wrong.append((words, code, err[-300:]))

    def plan():
        """With no --yes, these only work out a plan from the servers' reports."""
        tool(w.admin, "admin", *rng.choice([["rebalance"], ["drain", "boston-p1"], ["replace", "bergen-p1"], ["split", "--larger-than", "1MB"], ["projects"], ["recover", "--lost", "bergen"], ["remove", "bergen-s1"]]))

    greeting = b"\1\0" + bytes(8) + hers + bytes(45) + bytes(17) + blob(b"projects/p") + b"\0\x88\x13" + bytes(5)
    chores = itertools.chain([["admin", "split", "--at", at, "--yes"] for at in ("p/m", "own/m")], itertools.cycle([["status"], ["doctor"], ["status"], ["admin", "users"], ["admin", "evidence", "list"]]))
    crashes, wrong, colleagues = [], [], [Bystander(ann, "p"), Bystander(ann, "secret", [100, 1_500_000])]
    for liar in liars:
        forger.impersonate(liar, lambda connection, liar=liar: relay(liar, connection))
    healthy(liars)
    with meanwhile(*colleagues, eves_work, eves_work, operate, plan, *[lambda liar=liar: pester(liar) for liar in [*liars, None]]):
        for _ in range(1 if DOCTORED else int(os.environ.get("CHECK_ROUNDS", 3))):
            time.sleep(20)
            liars[0].wipe(), liars[0].start()  # So that it is sent the messages of a copy, and of a new epoch.
        if DOCTORED:
            [s.send(signal.SIGABRT) for s in members(ring)[-2:]], [setattr(s, "may_stop", True) for s in w.servers], time.sleep(45)
    print(dict(+counts), {who: sorted(kind.hex() for kind in kinds) for who, kinds in corpus.items()})
    expect("the probe", all(counts[it] > 100 for it in ("replies", "signed", "eve", *[s.name for s in liars])), f"garbled: {[(it, counts[it]) for it in ('replies', 'signed', 'eve', *[s.name for s in liars])]}")
    [colleague.judge("P39", f"in {colleague.name}") for colleague in colleagues]
    expect("P79/P83", not wrong, f"the operator's commands work, and none says that a ring has stopped: {wrong[:3]}")
    expect("P40", not crashes, f"no command crashes or hangs: {crashes[:3]}")
    expect("P40", '"op": "died"' not in (w.out / "record.jsonl").read_text(), "no server ends")
    expect("P40/P41", all(s.peak_kb >> 10 < (1024 if s.primary else 256) for s in w.servers), f"the servers take {[s.peak_kb >> 10 for s in w.servers]} MiB")


def junk():
    """P40: well signed S3 calls with absurd values, junk for the web site and the metrics' port, and garbled files with a true checksum."""
    w = cluster(SIX[:4], [], wan=0)
    (ann,) = users(w, "bergen", "ann")
    project(ann, "open"), project(ann, "secret", flags=["--private", "--no-recovery-key"])
    gateway, site, calls, counts, slow = L.Gateway(ann, 9000), L.Site(ann, 9003), [], collections.Counter(), []
    s3, env = gateway.s3, gateway.environment
    s3.meta.events.register("before-send.s3", lambda request, **_: calls.append((request.method, request.url, dict(request.headers), request.body if isinstance(request.body, bytes) else b"body")))
    for bucket in ("open", "secret"):
        at = dict(Bucket=bucket, Key="k")
        s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
        tag = s3.put_object(**at, Body=os.urandom(2_000_000), Metadata={"mode": "100644", "mtime": "5"})["ETag"]
        upload = dict(at, UploadId=s3.create_multipart_upload(**at)["UploadId"])
        source = dict(CopySource=f"{bucket}/k?versionId=1")
        for method, arguments in dict(
            get_object=dict(at, Range="bytes=5-70000", IfMatch=tag, IfModifiedSince="2020-01-01", ResponseContentType="a/b"), head_object=dict(at, PartNumber=1, VersionId="1"), copy_object=dict(at, Key="c", **source),
            upload_part=dict(upload, PartNumber=1, Body=b"x"), upload_part_copy=dict(upload, PartNumber=2, CopySourceRange="bytes=0-99999", **source), list_parts=dict(upload, MaxParts=5, PartNumberMarker=1),
            list_multipart_uploads=dict(Bucket=bucket, MaxUploads=5, KeyMarker="a", UploadIdMarker=upload["UploadId"], Delimiter="/"), list_objects_v2=dict(Bucket=bucket, MaxKeys=1, StartAfter="a", Prefix="", Delimiter="/"),
            list_objects=dict(Bucket=bucket, Marker="a"), list_object_versions=dict(Bucket=bucket, KeyMarker="k", VersionIdMarker="1", MaxKeys=2), get_object_attributes=dict(at, ObjectAttributes=["ObjectParts"], MaxParts=1),
            complete_multipart_upload=dict(upload, MultipartUpload={"Parts": [{"PartNumber": 7, "ETag": tag}]}), delete_objects=dict(Bucket=bucket, Delete={"Objects": [{"Key": "c", "VersionId": "9"}]}),
            put_object_tagging=dict(at, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]}), delete_object=dict(at, Key="c", VersionId="1"), list_buckets=dict(MaxBuckets=1, Prefix="o"),
        ).items():
            with contextlib.suppress(L.ClientError):
                getattr(s3, method)(**arguments)
    calls, numbers = list(calls), [0, -1, 1, 2, 10_001, 2**31, 2**32, 2**63 - 1, 2**63, 2**64 - 1, 2**64, 10**40]
    signer = botocore.auth.S3SigV4Auth(botocore.credentials.Credentials(env["AWS_ACCESS_KEY_ID"], env["AWS_SECRET_ACCESS_KEY"]), "s3", "keel")

    def absurd(text):
        """One number or word of it becomes an extreme."""
        found = rng.choice(list(re.finditer(r"\d+", text)) * 3 + list(re.finditer(r"[\w.-]+|$", text)))
        words = ["", "%00", "%ff", "%F4%8F%BF%BF", "%2F..%2F", "%C3%A9" * rng.choice([1, 511, 513]), "x" * rng.choice([1023, 1025, 9000]), "null", "%", "-", ","]
        return text[: found.start()] + str(rng.choice(numbers if found[0].isdigit() and rng.random() < 0.8 else words)) + text[found.end() :]

    def ask(who, address, method, path, headers, body):
        connection, t0 = http.client.HTTPConnection(address, timeout=100), now()
        try:
            connection.request(method, path, body, headers)
            (answer := connection.getresponse()).read()
            counts[who, answer.status] += 1
        except (OSError, ValueError, http.client.HTTPException):
            counts[who, None] += 1
        connection.close()
        now() > t0 + 90 and slow.append((method, path[:200]))

    def by_s3():
        method, url, headers, body = rng.choice(calls)
        kept = lambda name: not re.search("authorization|date$|length|sha256|checksum|md5|expect|sdk|encoding|trailer|agent", name.lower())
        parts = {name: value.decode() if isinstance(value, bytes) else value for name, value in headers.items() if kept(name)} | {"path": url.partition(gateway.address)[2][1:], "body": body.decode("latin-1")}
        for name in rng.choices([name for name in [*parts, "path"] if parts[name]], k=rng.choice([1, 1, 2])):
            parts[name] = absurd(parts[name])
        path, body = "/" + parts.pop("path"), parts.pop("body").encode("latin-1")
        signer.add_auth(request := botocore.awsrequest.AWSRequest(method, f"http://{gateway.address}{path}", parts, body))
        ask("s3", gateway.address, method, path, dict(request.headers), body)

    def by_web():
        route = rng.choice(["?path=a/&from=b", "/file?path=k&version=1&before=2", "/content?path=k&version=1&latest=1", "/latest?path=k", "/certificate?path=k&version=1", "/deleted?path=&from=k", "/restore?path=k&version=1&latest=1", "/delete?path=c&latest=1", "/people"])
        headers = {**site.headers, "Range": absurd("bytes=5-70000"), "Content-Type": "application/x-www-form-urlencoded"}
        ask("web", site.address, rng.choice(["GET", "GET", "POST", "PUT"]), f"{site.projects}/{rng.choice(['open', 'secret'])}{absurd(route)}", headers, absurd("name=a&user=b&right=read"))

    def raw():
        ip, _, port = rng.choice([gateway.address, site.address, f"{w.servers[0].ip}:7401"]).partition(":")
        with contextlib.suppress(OSError), socket.create_connection((ip, int(port)), 0.3) as connection:
            counts["raw", None] += 1
            connection.sendall(garble(absurd("PUT /health HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nhello\r\n0\r\n\r\n").encode())), connection.recv(100)

    keel(None, "admin", "split", "--at", "open/m"), keel(None, "admin", "invite", "new", "--out", w.scratch / "invite")
    ann.insist("certificate", "export", "keel://open/k", w.scratch / "cert")
    w.keel(ann.profile, "admin", "keygen", w.scratch / "key"), keel(None, "admin", "rotate", "--threshold", 2, w.admin_key, quietly(ann, "admin", "keygen", w.scratch / "key")[1].split()[-1][-64:], "--key", w.scratch / "key")
    keel(None, "admin", "set-quota", "open", "5B", limit=3)
    files, crashes = [(w.scratch / "cert", ["certificate", "check"]), (w.scratch / "invite", ["login"]), (w.servers[0].folder / "founding.keel", ["login", "--site", "bergen"]), (max((w.admin / "orders").glob("*.keel"), key=os.path.getmtime), ["admin", "sign", "--yes"])], []

    proved = {w.keel(w.admin, "certificate", "check", w.scratch / "cert")[1]}

    def by_file():
        source, words = rng.choice(files)
        head, _, rest = source.read_text().partition("\n")
        body = bytes.fromhex("".join(rest.split()))[:-8]
        at = rng.randrange(len(body))
        body = body[:at] + garble(body[at:])
        (file := w.scratch / "garbled").write_text(f"{head}\n{(body + forger.blake3.blake3(body).digest(8)).hex()}\n")
        shutil.rmtree(fresh := w.scratch / "fresh", ignore_errors=True)
        code, said, err = w.keel(fresh if "login" in words else w.admin, "--timeout", 2, *words, file, limit=60)
        counts[words[0], code] += 1
        code == 0 and "check" in words and proved.add(said)
        if code is None or not 0 <= code <= 8 or "panicked" in err:
            crashes.append((words, code, err[-400:], shutil.copy(file, w.out / f"crash-{len(crashes)}")))

    with meanwhile(by_s3, by_s3, by_web, raw, by_file):
        time.sleep(5 if DOCTORED else 20 * int(os.environ.get("CHECK_ROUNDS", 3)))
        DOCTORED and gateway.process.send_signal(signal.SIGABRT)
    expect("the probe", counts["s3", 200] and counts["web", 200] and counts["certificate", 7], f"sent: {sorted(counts.items(), key=str)}")
    expect("P40", not crashes, f"no command crashes or hangs: {crashes[:3]}")
    expect("P68", len(proved) == 1, f"no garbled certificate proves anything else: {len(proved)} statement")
    expect("P40", not slow, f"no request hangs: {slow[:3]}")
    expect("P40", gateway.process.poll() is None and site.process.poll() is None and '"op": "died"' not in (w.out / "record.jsonl").read_text(), "the gateway, the site and the servers still run")
    DOCTORED or expect("P40", max(map(peak_mib, (gateway.process, site.process))) < 256, f"the first two take {[peak_mib(it.process) for it in (gateway, site)]} MiB")


def other_version():
    """P92: a link of another format is refused by a server, and by a command, with both numbers. Nothing is harmed."""
    w = cluster(SIX[:4], [])
    (ann,) = users(w, "bergen", "ann")
    ring, ours, version = project(ann, "p"), id_of(ann), stranger.VERSION
    pair = lambda server, dialer: b"\0\0" + server.to_bytes(2, "little") + dialer.to_bytes(2, "little")
    for stranger.VERSION in (version, version) if DOCTORED else (version - 1, version + 2):
        for who in ({}, dict(key=key_in(w.servers[1].folder / "identity.key"), server_id=w.servers[1].id)):
            expect("P92", Connection((w.servers[0].ip, 7400), ours, **who).receive() == pair(version, stranger.VERSION), f"a server refuses a {'server' if who else 'client'} of version {stranger.VERSION}, and names both")
    refuse = lambda connection: (DOCTORED or connection.send(frame(pair(version + 1, version))), time.sleep(0.2))
    forger.impersonate(w.servers[0], refuse)
    expect("P92", keel(ann, "cp", "-", "keel://p/a", content=b"one")[0] == 0, "one server of another version stops no save")
    names_both = lambda text: re.search(rf"version {version + 1}\b.*version {version}\b", text)
    time.sleep(3)
    expect("P92", any(names_both(s.log.read_text()) for s in w.servers[1:]), "the other servers log both numbers")
    [forger.impersonate(server, refuse) for server in w.servers[1:]]
    commands = [(ann, ["cat", "keel://p/a"]), (ann, ["cp", "-", "keel://p/b"]), (ann, ["ls", "keel://p"]), (None, ["status"]), (None, ["doctor"])]
    for (_, words), (code, said, err) in zip(commands, each(lambda it: keel(it[0], "--timeout", 4, *it[1]), commands)):
        expect("P92", code in (5, 8) and names_both(said + err), f"{words[0]} exits with {code}, and names both: {(err or said)[-200:]}")


if __name__ == "__main__":
    probes.main(globals())
