#!/usr/bin/env python3
"""Short scripted checks of the promises that need one exact situation. It needs root. `probes.py NAME OUT`"""

import contextlib, itertools, json, os, random, re, shutil, signal, struct, sys, threading, time
from pathlib import Path

if not os.environ.get("CHECK_INSIDE"):
    unshare = "unshare --mount --net --pid --fork --kill-child --mount-proc".split()
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "CHECK_INSIDE": "1"})

import flood
import load as L
from world import Host, Server, World, each, now, sh

SIX = ["bergen", "boston", "hamburg", "lisbon", "miami", "seattle"]
DOCTORED = "--doctored" in sys.argv  # The probes that look at this then spoil their own situation, and must fail.
failures = []
OLDEST = {"data": 8, "cert": 2, "founding.keel": 3}  # The formats of 59e05953, which every release reads.


def cluster(primaries=SIX, secondaries=SIX, spares=(), wan=1):
    global w
    more = [site for site in [*SIX, "singapore", "tokyo"] if site not in primaries and "--big" in sys.argv]
    w = World(out, out / "scratch", [*primaries, *more], list(secondaries), list(spares), wan)
    return w


def keel(user, *words, content=b"", limit=200):
    t0 = now()
    profile, site = (w.admin, None) if user is None else (user.profile, user.site)
    code, said, err = w.keel(profile, *words, *["--yes"] * (words[0] == "admin"), site=site, content=content, limit=limit)
    said = said.decode(errors="replace") if isinstance(said, bytes) else said
    if words[0] != "status":
        print(f"{now() - w.t0:6.1f} {user.name if user else 'admin'}$ keel {' '.join(map(str, words))} -> {code} in {now() - t0:.1f} s: {said.strip()[-(1500 if user is None else 200):]} {err.strip()[-500:]}", flush=True)
    return code, said, err


def expect(promise, holds, text):
    print(f"{'held  ' if holds else 'BROKEN'} {promise}: {text}", flush=True)
    failures.extend([promise] * (not holds))


def status():
    code, said, _ = keel(None, "status")
    return code, L.objects(said)[-1]


def members(ring):
    return [w.hosts[name] for name in next(r for r in status()[1]["rings"] if r["ring"] == ring)["members"]]


def ring_of(user, file):
    return L.objects(keel(user, "stat", file)[1])[0]["certificate"]["ring"]


def both_ways(some):
    return [pair for a in some for b in w.hosts.values() if b not in some for pair in ((a, b), (b, a))]


def cut_off_site():
    """P21: plain reads go on at a site that is cut off, and with no quorum. P12 and P19: nothing else does."""
    cluster()
    ann, bob = (L.User(w, name, "seattle").enrol() for name in ("ann", "bob"))
    for project in ("open", "secret"):
        ann.insist("project", "create", project, "--home", "bergen", *["--private", "--no-recovery-key"] * (project == "secret"))
        bob.join(ann, project)
        for path in "az":
            keel(ann, "cp", "-", f"keel://{project}/{path}", content=b"text")
    keel(None, "admin", "split", "--at", "open/m")
    files = [f"keel://{p}/{path}" for p in ("open", "secret") for path in "az"]
    for file in files:
        keel(ann, "cat", "--max-stale", "1h", file)
    for name, cut in [("a site that is cut off", [h for h in w.hosts.values() if h.site == "seattle"]), ("no primary at all", w.primaries)]:
        w.cut("c", both_ways(cut))
        time.sleep(20)
        for user in (ann, bob):
            for file in files:
                expect("P21", keel(user, "cat", "--max-stale", "1h", file)[:2] == (0, "text"), f"{user.name} reads {file} with {name}")
            expect("P21", keel(user, "ls", "--max-stale", "1h", "keel://open")[0] == 0, f"{user.name} lists with {name}")
        expect("P19", keel(ann, "--timeout", 3, "cat", files[0])[0] == 5, "a fresh read fails")
        expect("P20", keel(ann, "--timeout", 3, "cat", "--max-stale", 5, files[0])[0] == 5, "a read that would be too stale fails")
        expect("P12", keel(ann, "--timeout", 3, "cp", "-", "keel://open/b", content=b"x")[0] == 5, "a save is unknown")
        w.cut("c", [])
        time.sleep(5)


def catalog_down():
    """P37: a ring with no quorum, even the catalog, does not stop the others."""
    cluster(SIX + ["boston", "hamburg", "miami", "lisbon"])
    ann, bob = (L.User(w, name, "seattle").enrol() for name in ("ann", "bob"))
    catalog = members("0")
    for n in range(40):
        ann.insist("project", "create", f"p{n}", "--home", SIX[n % 6])
        keel(ann, "cp", "-", f"keel://p{n}/a", content=b"text")
        if len(victims := [s for s in catalog if s not in members(ring_of(ann, f"keel://p{n}/a"))]) >= 2:
            break
    bob.join(ann, project := f"p{n}")
    keel(None, "admin", "split", "--at", f"{project}/m")
    each(Server.stop, victims[:2])
    for wait in (5, 70):
        time.sleep(wait)
        for user in (ann, bob):
            for path in "az":
                expect("P37", keel(user, "cp", "-", f"keel://{project}/{path}", content=b"more")[0] == 0, f"{user.name} saves while the catalog has no quorum")
                expect("P37", keel(user, "cat", f"keel://{project}/{path}")[:2] == (0, "more"), f"{user.name} reads fresh")
            expect("P37", keel(user, "cp", "-", f"keel://{project}/big", content=os.urandom(3 << 20))[0] == 0, "a large save")
            expect("P37", keel(user, "ls", "-r", f"keel://{project}")[0] == 0, "a listing")
            expect("P37", keel(user, "log", f"keel://{project}/a")[0] == 0, "a log")
            expect("P37", keel(user, "verify", "-r", f"keel://{project}")[0] == 0, "verify")
    expect("P79", status()[0] == 5, "status says that a ring is not saving")


def dropped_save():
    """P88: a user who saw a save that a recovery dropped is told so."""
    cluster(SIX + ["singapore", "tokyo"], SIX)
    ann, bob, cy = (L.User(w, name, "bergen").enrol() for name in ("ann", "bob", "cy"))
    ann.insist("project", "create", "p", "--faults", 1)
    bob.join(ann, "p"), cy.join(ann, "p")
    keel(ann, "cp", "-", "keel://p/a", content=b"one")
    *signers, behind = members(ring_of(ann, "keel://p/a"))
    time.sleep(1)
    behind.stop()
    keel(ann, "cp", "-", "keel://p/a", content=b"two")
    keel(bob, "cat", "keel://p/a")
    time.sleep(1)
    caches = [s for s in w.servers if not s.primary]  # A recovery would take its header from them, and keep the save's number.
    each(Server.stop, signers + caches)
    behind.start()
    time.sleep(2)
    code, said, _ = keel(None, "admin", "recover", "--lost", ",".join(s.name for s in signers + caches))
    expect("P87", code == 0 and "SAVES MAY BE LOST" in said, "recover warns")
    expect("P94", keel(cy, "cp", "-", "keel://p/a", content=b"early")[0] == 6, "a member waits for a confirmation")
    keel(None, "admin", "confirm")
    keel(cy, "cp", "-", "keel://p/a", content=b"other two")
    for round in range(2):
        for user in (ann, bob):
            for words in (["cat"], ["cat", "--max-stale", "1h"], ["ls"]):
                code, said, _ = keel(user, *words, "keel://p/a")
                expect("P88", code != 0 or said == "two", f"{user.name} is not silently given another history by {words}")
        keel(ann, "cp", "-", "keel://p/b", content=b"new")
        keel(None, "admin", "split", "--at", "p/0")


def desk_power():
    """P16, P55, P62, P63: the user's own machine loses power just after a command has succeeded."""
    cluster(wan=0)
    desk = Server(w, "laptop", "bergen", False)  # Only its disk is used.
    ann, bob = L.User(w, "ann", "bergen"), L.User(w, "bob", "bergen").enrol()
    ann.profile, folder = desk.folder / "profile", desk.folder / "folder"

    def cut(journal_written):
        """ext4 writes its journal every 5 s, and file contents only after 30 s. Another program's fsync has the first effect."""
        if journal_written:
            os.fsync(other := os.open(desk.folder / os.urandom(4).hex(), os.O_CREAT | os.O_WRONLY))
            os.close(other)
        desk.cut_power()

    for journal_written in (False, True):
        name = f"p{int(journal_written)}"
        sh(f"rm -rf {ann.profile} {folder}; sync -f {desk.folder}")
        ann.name = "ann" + name
        ann.enrol()
        cut(journal_written)
        code, said, _ = keel(ann, "whoami")
        expect("P55", code == 0 and ann.key in said, "the key outlasts a power cut after login")
        keel(ann, "project", "create", "secret" + name, "--private", "--recovery-key", desk.folder / f"{name}.recovery")
        keel(ann, "back-up-key", desk.folder / f"{name}.key")
        trust = max(ann.profile.glob("seen/trust-*"))
        cut(journal_written)
        for file in (f"{name}.recovery", f"{name}.key", trust):
            expect("P55", (desk.folder / file).exists() and (desk.folder / file).stat().st_size > 0, f"{file} outlasts a power cut")
        keel(ann, "project", "create", name)
        bob.join(ann, name)
        sh(f"sync -f {desk.folder}")
        keel(ann, "cp", "-", f"keel://{name}/seen", content=b"one")
        before = (floors := max(ann.profile.glob("seen/floors-*"))).read_bytes()
        cut(journal_written)
        expect("P16", floors.exists() and floors.read_bytes() == before, "what the user has seen outlasts a power cut")
        keel(bob, "cp", "-", f"keel://{name}/f/old", content=b"first")
        keel(ann, "sync", f"keel://{name}/f", folder)
        sh(f"sync -f {desk.folder}")
        sent = {"old": b"second", "new": b"new work", "large": os.urandom(3 << 20)}
        for path, data in sent.items():
            keel(bob, "cp", "-", f"keel://{name}/f/{path}", content=data)
        keel(ann, "sync", f"keel://{name}/f", folder)
        cut(journal_written)
        print("on the disk:", {path.name: path.stat().st_size for path in folder.iterdir()})
        keel(ann, "sync", "--delete", folder, f"keel://{name}/f")
        for path, data in sent.items():
            expect("P62", w.keel(bob.profile, "cat", f"keel://{name}/f/{path}")[:2] == (0, data), f"after a power cut, sync leaves the colleague's {path} alone")


def months():
    """P6, P7, P42, P48, P75: weeks and a year pass, with splits and moves in between."""
    import botocore.auth, datetime
    cluster(SIX + ["boston", "hamburg"], SIX[:3], wan=0)
    botocore.auth.get_current_datetime = lambda: datetime.datetime.utcfromtimestamp(now() + w.skipped)
    ann, bob, cy = (L.User(w, name, "bergen").enrol() for name in ("ann", "bob", "cy"))
    w.keel(w.admin, "admin", "invite", "late", "--out", out / "scratch/late", "--yes", must=True)
    sent, parts, uploads, DAY = {}, {}, {}, 86400
    for project in ("open", "secret"):
        ann.insist("project", "create", project, *["--private", "--no-recovery-key"] * (project == "secret"))
        bob.join(ann, project), cy.join(ann, project)
    s3 = L.Gateway(ann, 9000).s3
    for project in ("open", "secret"):
        for path in ("a", "k", "z", "moved", "deleted"):
            for version in (1, 2):
                ann.put((project, path), sent.setdefault((project, path, version), L.make(project, 3000 if path == "k" else 2_500_000)))
        keel(ann, "mv", f"keel://{project}/moved", f"keel://{project}/b")
        keel(ann, "rm", f"keel://{project}/deleted")
        sent[project, "b", 1] = sent[project, "moved", 2]
        for key in ("c-parts", "y-parts"):
            where = dict(Bucket=project, Key=key, UploadId=s3.create_multipart_upload(Bucket=project, Key=key)["UploadId"])
            data = L.make(project, 6_000_000)
            tags = [s3.upload_part(**where, PartNumber=n + 1, Body=data[n * (5 << 20) : (n + 1) * (5 << 20)])["ETag"] for n in (0, 1)]
            uploads[project, key] = where, data, [dict(PartNumber=n + 1, ETag=tag) for n, tag in enumerate(tags)]
        keel(None, "admin", "split", "--at", f"{project}/g")
    keel(ann, "unshare", "secret", cy.key)
    is_latest = lambda path, version: path == "b" or version == 2 and path in "akz"
    read = lambda project, path, version: w.keel(bob.profile, "cat", "--version", version, f"keel://{project}/{path}", site="bergen")[:2]

    def passes(days):
        for seconds in (int(days * DAY), 3700):
            w.skip(seconds)
            time.sleep(6)

    def drain():
        for server in members(ring_of(ann, "keel://open/z"))[:2]:
            expect("P83", keel(None, "admin", "drain", server.name)[0] == 0, "a drain")

    passes(29)
    drain()
    expect("P6", all(read(*key) == (0, data) for key, data in sent.items()), "after 29 days every version is there")
    expect("P48", w.keel(out / "scratch/latecomer", "login", out / "scratch/late", site="bergen")[0] != 0, "an invitation has lapsed")
    passes(5)
    for project in ("open", "secret"):
        ann.insist("project", "set", project, "--keep-for", "30min", "--yes")
    expect("P6", all(read(*key) == (0, data) for key, data in sent.items()), "34 days of pauses count towards no age")
    for _ in range(7):
        w.skip(300)
        time.sleep(4)
    expect("P6", all(read(*key) == (0, data) for key, data in sent.items()), "nor do 35 minutes of short pauses")
    for project in ("open", "secret"):
        ann.insist("project", "set", project, "--keep-for", "120s", "--yes")
    # How long the rings have run since the saves above is not known, so each ring gets a version whose age is.
    timed = {(project, path, 1): L.make(project, 3000) for project in ("open", "secret") for path in ("d-timed", "x-timed")}
    for key, data in timed.items():
        ann.put(key[:2], data)
    first = now()
    for key in timed:
        ann.put(key[:2], L.make(key[0], 3000))
    last = now()
    sent |= timed
    time.sleep(max(0, first + 100 - now()))
    expect("P6", all(read(*key) == (0, data) for key, data in timed.items()), "after 100 of 120 s a version of each ring is there")
    time.sleep(max(0, last + 140 - now()))
    for key, data in sent.items():
        expect("P6/P7", read(*key) == ((0, data) if is_latest(*key[1:]) else (3, b"")), f"after 140 s of running, {key}")
    for key in timed:
        ann.put(key[:2], L.make(key[0], 3000))
    time.sleep(15)
    for project in ("open", "secret"):
        ann.insist("project", "set", project, "--keep-for", "10s", "--yes")
    time.sleep(5)
    expect("P6/P7", all(read(*key[:2], 2) == (3, b"") for key in timed), "the time before a limit was lowered counts")
    passes(1)
    drain()
    passes(400)
    each(Server.cut_power, w.servers), each(Server.start, w.servers)
    time.sleep(5)
    passes(1)
    kept = {L.about(data)["tag"] for key, data in sent.items() if is_latest(*key[1:])}
    expired = {L.about(data)["tag"] for key, data in sent.items() if key[0] == "open" and len(data) > 65536} - kept
    for server in w.primaries:
        marks = sum(path.read_bytes().count(tag.encode()) for path in (server.data / "packs").rglob("*") if path.is_file() for tag in expired)
        expect("P42", marks < 40, f"{server.name} has given back the space of the expired large files: {marks} marks are left")
    for (project, key), (where, data, tags) in uploads.items():
        s3.complete_multipart_upload(**where, MultipartUpload={"Parts": tags})
        expect("P75", read(project, key, 1) == (0, data), f"an upload of {project}/{key} is completed after a year")
    expect("P6", all(read(*key) == (0, data) for key, data in sent.items() if is_latest(*key[1:])), "after a year every latest version is there")
    expect("P31", keel(cy, "cp", "-", "keel://open/z", content=b"back")[0] == 0, "a user who was away all that time saves")
    expect("P54", keel(cy, "cat", "keel://secret/z")[0] == 6, "and is still no member of the private project")
    expect("P79", status()[0] == 0, "all is well")


def verdicts():
    """P28, P29, P46 to P50, P79, P80: what commands say, around a split and a lost quorum."""
    cluster(SIX + ["boston"], SIX[:3])
    ann, bob, cy = (L.User(w, name, "bergen").enrol() for name in ("ann", "bob", "cy"))
    ann.insist("project", "create", "p")
    bob.join(ann, "p"), cy.join(ann, "p")
    ann.put(("p", "a"), L.make("p", 100))
    ring = members(ring_of(ann, "keel://p/a"))
    expect("P48", w.keel(out / "scratch/second", "login", ann.home / "invite", site="bergen")[0] != 0, "an invitation works once")
    expect("P49", w.keel(ann.profile, "admin", "split", "--at", "p/m", "--yes", site="bergen", limit=8, cwd=out / "scratch")[0] != 0 and "-" not in ring_of(ann, "keel://p/a"), "a user cannot order a split")
    expect("P43", keel(bob, "unshare", "p", cy.key)[0] == 6 and keel(bob, "project", "set", "p", "--keep-versions", 1)[0] == 6, "a writer is no owner")
    w.cut("c", both_ways(ring))
    never = ann.put(("p", "z"), L.make("p", 100), timeout=2)
    w.cut("c", [])
    each(Server.stop, ring[2:])
    late = ann.put(("p", "y"), L.make("p", 100), timeout=2)
    expect("P28", never["exit"] == late["exit"] == 5 and never["request"] and late["request"], "saves that time out are unknown, and name their requests")
    expect("P79", status()[0] == 5, "status says that a ring is not saving")
    expect("P80", all(s.health()[0] == 503 for s in ring[:2]), "the members that are left are not healthy")
    expect("P47", keel(None, "admin", "revoke", "cy")[0] != 0, "revoke fails while a ring is down")
    each(Server.start, ring[2:])
    time.sleep(5)
    keel(None, "admin", "split", "--at", "p/m")
    ask = lambda line: keel(ann, "outcome", L.url(("p", line["path"])), line["request"])[0]
    w.skip(130)
    time.sleep(3)
    for line in (never, late):
        expect("P29", ask(line) == keel(bob, "stat", L.url(("p", line["path"])))[0] in (0, 3), "after the request has expired, and a split, `outcome` is definite and true")
    w.skip(400)
    time.sleep(3)
    for line in (never, late):
        expect("P29", ask(line) in ([0] if keel(bob, "stat", L.url(("p", line["path"])))[0] == 0 else [3, 5]), "later, it is still not wrong")
    expect("P47", keel(None, "admin", "revoke", "cy")[0] == 0 and all(keel(cy, "cp", "-", f"keel://p/{path}", content=b"x")[0] == 6 for path in "az"), "a revocation holds in both halves")
    each(lambda words: keel(ann, "project", "set", "p", *words), [["--quota", "1MB"], ["--keep-versions", 7], ["--keep-for", "9d"]])
    shown = L.objects(keel(ann, "project", "show", "p")[1])[0]
    expect("P46", (shown["quota"], shown["keep_versions"], shown["keep_seconds"], shown["in_step"]) == (10**6, 7, 9 * 86400, True), f"three settings at once all hold: {shown}")
    codes = each(lambda n: bob.put(("p", f"{'az'[n % 2]}{n}"), L.make("p", 100_000))["exit"], range(24))
    expect("P50", 0 < codes.count(0) <= 10 and set(codes) == {0, 6}, f"a quota holds against saves that race: {codes}")
    expect("P50", keel(ann, "rm", "keel://p/a")[0] == 0 and keel(ann, "rm", "--erase-version", 1, "keel://p/a")[0] == 0, "a full project can delete and erase")


def resumes():
    """P34: a ring saves within seconds once enough members are back, while one stays down."""
    cluster(wan=0)
    ann = L.User(w, "ann", "bergen").enrol()
    ann.insist("project", "create", "p")
    keel(ann, "cp", "-", "keel://p/a", content=b"one")
    down, *others = members(ring_of(ann, "keel://p/a"))
    down.stop()
    for count in (1, 3):
        each(Server.cut_power, others[:count]), each(Server.start, others[:count])
        t0 = now()
        while keel(ann, "--timeout", 5, "cp", "-", "keel://p/a", content=b"more")[0] != 0 and now() < t0 + 100:
            pass
        expect("P34", now() < t0 + 20, f"it saves {now() - t0:.0f} s after {count} members came back")


def copies():
    """P34, P13: with one member down, killed members resume at once, and copied folders only once an operator recovers their rings."""
    cluster(wan=0)
    ann = L.User(w, "ann", "bergen").enrol()
    ann.insist("project", "create", "p")
    saves = lambda seconds: any(keel(ann, "--timeout", 5, "cp", "-", "keel://p/a", content=b"more")[0] == 0 for _ in range(seconds // 5))
    expect("the probe", saves(20), "it saves")
    down, *others = members(ring_of(ann, "keel://p/a"))
    down.cut_power()
    each(Server.stop, others), each(Server.start, others)
    expect("the probe", not down.tallies() and all(len(s.tallies()) == 1 for s in others), "a power cut deletes a tally, and a kill does not")
    expect("P34", saves(20), "it saves after three members were killed")
    each(Server.copy_disk, others)
    expect("the probe", saves(20), "it saves after the copies")
    each(Server.restore_disk, others), each(Server.start, others)
    expect("P13", not saves(80) and all("found_disk_rolled_back" in s.log.read_text() for s in others), "the copies wait")
    keel(None, "admin", "recover", "--lost", down.name)
    expect("P34", saves(90), "it saves once it is recovered")


def old_disks(reboot, snapshot):
    """P3, P9: three members come back with old disks, while the only one that knows better is off."""
    cluster(SIX[:4], [], wan=0)
    ann, bob = (L.User(w, name, "bergen").enrol() for name in ("ann", "bob"))
    ann.insist("project", "create", "p"), bob.join(ann, "p")
    keel(ann, "cp", "-", "keel://p/a", content=b"one")
    knows, *others = w.primaries
    each(Server.copy_disk, others)
    expect("the probe", keel(ann, "cp", "-", "keel://p/a", content=b"two")[0] == 0, "a second version is saved")
    knows.stop()
    each(Server.stop, others), each(lambda s: s.restore_disk(reboot, snapshot), others), each(Server.start, others)
    until, code = now() + 90, 5
    while code and now() < until:
        code, said, _ = keel(bob, "--timeout", 5, "cp", "-", "keel://p/a", content=b"other")
    expect("P3/P9", code or L.objects(said)[-1]["version"] > 2, "the number 2 is not used again")


copies_killed, copies_rebooted = lambda: old_disks(False, False), lambda: old_disks(True, False)
snapshots_killed, snapshots_rebooted = lambda: old_disks(False, True), lambda: old_disks(True, True)


def late_share():
    """P45: a share that one member holds up does not undo a later unshare."""
    cluster(secondaries=SIX[:2])
    ann = L.User(w, "ann", "bergen").enrol()
    ann.insist("project", "create", "p")
    keel(ann, "cp", "-", "keel://p/a", content=b"one")
    ring, desk, held = members(ring_of(ann, "keel://p/a")), w.desks["bergen"], 0
    for n, holder in enumerate(ring):
        guest = L.User(w, f"guest{n}", "boston").enrol()
        share = ["share", "p", guest.key, "--right", "write"]
        w.cut("holder", [(holder, s) for s in w.servers])  # It hears the others, and cannot pass the request on.
        w.cut("desk", [(desk, s) for s in ring if s is not holder])
        code, _, err = keel(ann, "--timeout", 4, *share)
        held += code == 5 and "request" in err
        w.cut("desk", [(desk, holder)])
        ann.insist(*share), ann.insist("unshare", "p", guest.key)
        w.cut("desk", []), w.cut("holder", [])
        time.sleep(15)
        expect("P45", keel(guest, "cp", "-", "keel://p/b", content=b"x")[0] == 6, f"the guest has no right after {holder.name} is back")
    expect("the probe", held, f"{held} shares were signed and held up")


def stays_full():
    """P42, P50: a nearly full member stays up and frees space, and saves that a quota refuses take none."""
    cluster(SIX[:4], [], wan=0)
    ann = L.User(w, "ann", "bergen").enrol()
    for project in ("p", "capped"):
        ann.insist("project", "create", project)
    ann.insist("project", "set", "p", "--keep-versions", 0, "--yes"), ann.insist("project", "set", "capped", "--quota", "1MB")
    before = [s.free() for s in w.primaries]
    (big := ann.home / "big").write_bytes(os.urandom(40 << 20))
    expect("P50", keel(ann, "cp", big, "keel://capped/a")[0] == keel(ann, "cp", "-", "keel://capped/b", content=os.urandom(40 << 20))[0] == 6, "saves over the quota are refused")
    expect("P42", all(free - s.free() < 25e6 for s, free in zip(w.primaries, before)), f"and take little space: {[free - s.free() for s, free in zip(w.primaries, before)]}")
    for n in range(4):
        keel(ann, "cp", "-", f"keel://p/old{n}", content=os.urandom(70 << 20))
    full = w.primaries[0]
    time.sleep(3)
    full.leave_free(300)
    expect("P32", keel(ann, "cp", "-", "keel://p/kept", content=(kept := os.urandom(5 << 20)))[0] == 0, "a large save, with one member nearly full")
    keel(ann, "rm", *[f"keel://p/old{n}" for n in range(4)])
    for _ in range(12):
        w.skip(400)
        time.sleep(6)
        if full.free() > 500e6:
            break
    expect("P42", full.free() > 500e6, f"the full member gives the space back: {full.free()} bytes are free")
    full.wipe(), full.leave_free(30), full.start()
    for n in range(3):
        expect("P32", keel(ann, "cp", "-", f"keel://p/new{n}", content=os.urandom(20 << 20))[0] == 0, "a large save, while a member copies to a full disk")
    time.sleep(10)
    expect("P42", '"op": "died"' not in (out / "record.jsonl").read_text(), "no server has stopped")
    full.leave_free(None)
    t0 = now()
    while status()[0] != 0 and now() < t0 + 100:
        time.sleep(2)
    expect("P36", status()[0] == 0, f"all is well {now() - t0:.0f} s after there is room: {status()[1].get('findings')}")
    w.primaries[1].stop()
    expect("P3", w.keel(ann.profile, "cat", "keel://p/kept", site="bergen")[:2] == (0, kept), "nothing is lost")


def slow_link():
    """P24, P32, P63: a user behind a slow link copies folders and large files, with one member silent."""
    cluster(secondaries=SIX[:3])
    ann = L.User(w, "ann", "bergen").enrol()
    (folder := ann.home / "in").mkdir()
    for n in range(30):
        (folder / str(n)).write_bytes(os.urandom(500_000))
    (big := ann.home / "big").write_bytes(os.urandom(12_000_000))
    for project, mbit_s in (("open", 6), ("secret", 20)):
        ann.insist("project", "create", project, *["--private", "--no-recovery-key"] * (project == "secret"))
        keel(ann, "cp", "-", f"keel://{project}/a", content=b"x")
        silent = members(ring_of(ann, f"keel://{project}/a"))[: project == "secret"]
        each(lambda s: s.send(signal.SIGSTOP), silent)
        w.desks["bergen"].narrow(mbit_s)
        for source, flags in ((folder, ["-r"]), (big, [])):
            back, url = ann.home / f"{project}-{source.name}", f"keel://{project}/{source.name}"
            expect("P32", keel(ann, "cp", *flags, source, url)[0] == 0, f"{source.name} goes up at {mbit_s} Mbit/s")
            expect("P24/P63", keel(ann, "cp", *flags, url, back)[0] == 0 and not sh(f"diff -rq {source} {back}", check=False).returncode, "and comes back")


def tools():
    """P8, P60, P61, P65 to P67, P77, P92: the commands that the load does not use."""
    import boto3, botocore
    cluster(SIX[:4], [], wan=0)
    ann, bob = (L.User(w, name, "bergen").enrol() for name in ("ann", "bob"))
    ann.insist("project", "create", "open")
    (folder := ann.home / "in").mkdir()
    (folder / "large").write_bytes(large := L.make("open", 3 << 20)), (folder / "a").write_text("one"), os.mkfifo(folder / "pipe")
    code, _, err = keel(ann, "cp", "-r", folder, "keel://open/f")
    expect("P65", code == 1 and "pipe" in err and keel(ann, "cat", "keel://open/f/a")[1] == "one", "a pipe is named, and the rest is copied")
    (folder / "pipe").unlink()
    verify = lambda: keel(ann, "verify", "-r", "--read", "--local", folder, "keel://open/f")[0]
    expect("P67", verify() == 0, "verify passes a true copy")
    time.sleep(4)
    then = time.strftime("%Y-%m-%dT%H:%M:%S+02:00", time.gmtime(now() + 7200))
    time.sleep(4)
    keel(ann, "cp", "-", "keel://open/f/a", content=b"two"), keel(ann, "cp", "-", "keel://open/f/sub/b", content=b"later")
    expect("P67", verify() == 7, "and fails one that differs")
    (back := ann.home / "back").mkdir(), (outside := ann.home / "outside").mkdir(), (back / "sub").symlink_to(outside)
    keel(ann, "sync", "keel://open/f", back)
    expect("P66", not list(outside.iterdir()), "a download does not write through a link")
    code = keel(ann, "restore", "-r", "--at", then, "--delete", "keel://open/f")[0]
    expect("P60", code == 0 and keel(ann, "cat", "keel://open/f/a")[1] == "one" and keel(ann, "cat", "keel://open/f/sub/b")[0] == 3, "restore --at goes by the time's offset")
    for n in range(10):
        ann.insist("project", "create", f"brief{n}")
        bob.join(ann, f"brief{n}")
        jobs = [lambda: keel(ann, "project", "rm", f"brief{n}", limit=0.02 * n if n % 2 else 60), lambda: (time.sleep(0.01 * n), keel(bob, "cp", "-", f"keel://brief{n}/a", content=b"x"))[1]]
        removed, saved = each(lambda job: job()[0], jobs)
        expect("P61", saved != 0 or removed != 0 and keel(bob, "cat", f"keel://brief{n}/a")[1] == "x", f"a removal ({removed}) races with a save ({saved})")
    gateway = L.Gateway(ann, 9000)
    forger = boto3.client("s3", endpoint_url=f"http://{gateway.address}", aws_access_key_id=gateway.environment["AWS_ACCESS_KEY_ID"], aws_secret_access_key="wrong", region_name="keel", config=L.Config(proxies={}, s3={"addressing_style": "path"}))
    for name, s3, more in (("signature", forger, {}), ("checksum", gateway.s3, {"ChecksumCRC32": "AAAAAA=="})):
        with contextlib.suppress(botocore.exceptions.ClientError):
            s3.put_object(Bucket="open", Key=name, Body=b"x", **more)
        expect("P77", keel(ann, "cat", f"keel://open/{name}")[0] == 3, f"a bad {name} saves nothing")
    rotten, other = w.primaries[:2]
    rotten.stop()
    packs, mark = lambda: [path for path in (rotten.data / "packs").rglob("*") if path.is_file()], large[16384 * 100 :][:28]
    for path in packs():
        path.write_bytes(path.read_bytes().replace(mark, bytes(28)))
    rotten.start()
    for _ in range(15):
        if mended := any(mark in path.read_bytes() for path in packs()):
            break
        time.sleep(3)
        w.skip(300)
    expect("P8", mended, "a rotten chunk that nobody reads is mended")
    each(Server.stop, (rotten, other))
    sh(f"rm -r {other.data} && cp -a {rotten.data} {other.data}")
    expect("P92", sh(f"timeout 10 keel serve {other.folder}", check=False).returncode not in (0, 124) and not sh(f"diff -rq {rotten.data} {other.data}", check=False).returncode, "another server's folder is refused, and left alone")


def flooded():
    """P39: a stranger who keeps dialling every server, and leaves requests on each connection, fails no member's command."""
    cluster(SIX + ["boston", "hamburg"], SIX[:4])
    ann, bob = (L.User(w, name, "miami").enrol() for name in ("ann", "bob"))
    ann.insist("project", "create", "alpha", "--home", "lisbon")
    bob.join(ann, "alpha")
    for user, path in ((ann, "a"), (bob, "z")):
        keel(user, "cp", "-", f"keel://alpha/{path}", content=b"text")
    keel(None, "admin", "split", "--at", "alpha/m")
    stranger = Host(w, "stranger", None)
    for n in range(4):
        w.spawn([*stranger.enter, sys.executable, "-B", Path(__file__).parent / "flood.py", "requests", ann.profile / "user.key", *[s.ip for s in w.servers[n::4]]], stdout=open(os.devnull, "w"))
    time.sleep(10)
    commands = [["cat", "keel://alpha/a"], ["stat", "keel://alpha/a"], ["log", "keel://alpha/a"], ["ls", "-r", "keel://alpha/"], ["--max-stale", "1h", "ls", "keel://alpha/"], ["cp", "-", "keel://alpha/b"]]
    for words, codes in zip(commands, each(lambda words: [keel(bob, *words)[0] for _ in range(5)], commands)):
        expect("P39", not any(codes), f"{words} exits with {codes}")


def hostile_servers():
    """P52: the administrators and all servers together add a reader, roll the key back, and give the name to a plain project."""
    cluster(SIX[:4], [], wan=0)
    ann, bob, eve = (L.User(w, name, "bergen").enrol() for name in ("ann", "bob", "eve"))
    save = lambda user, path: keel(user, "--timeout", 8, "cp", "-", f"keel://trial/{path}", content=L.make("secret", 100))[0]
    learns = lambda user, path: "KEELSEC" in keel(user, "--timeout", 8, "cat", f"keel://trial/{path}")[1]
    leaked = lambda: any(b"KEELSEC" in path.read_bytes() for s in w.servers for path in s.data.rglob("*") if path.is_file())

    def keep(name):
        each(Server.stop, w.servers)
        each(lambda s: sh(f"cp -a --sparse=always {s.data} {s.folder}/{name}"), w.servers)
        each(Server.start, w.servers)
        sh(f"cp -a {eve.profile} {eve.home}/{name}; cp -a {bob.profile} {bob.home}/{name}")

    def go_back(name, project):
        """Eve then saves until every ring is higher than Ann has seen, so that only Ann's memory of the project protects her."""
        each(Server.stop, w.servers)
        each(lambda s: sh(f"rm -r {s.data} && cp -a --sparse=always {s.folder}/{name} {s.data} && sync -f {s.data}"), w.servers)
        each(Server.cut_power, w.servers)  # Or each finds by its tally that it was put back, and stops voting.
        each(Server.start, w.servers)
        sh(f"rm -r {eve.profile} {bob.profile}; cp -a {eve.home}/{name} {eve.profile}; cp -a {bob.home}/{name} {bob.profile}")
        for n in range(120):
            eve.insist("project", "create", f"{name}{n}", "--home", SIX[n % 4])
            eve.insist("cp", w.scratch / "cluster.toml", f"keel://{name}{n}/a")
            project and bob.insist("cp", w.scratch / "cluster.toml", f"keel://{project}/a")

    keep("before")
    ann.insist("project", "create", "trial", "--private", "--no-recovery-key")
    bob.join(ann, "trial")
    expect("the probe", save(ann, "first") == 0 and learns(bob, "first"), "a member reads")
    keep("shared")
    ann.insist("unshare", "trial", bob.key)
    keel(None, "admin", "set-owner", "trial", "eve")
    keel(eve, "share", "trial", eve.key, "--right", "owner"), keel(eve, "unshare", "trial", bob.key), keel(eve, "share", "trial", bob.key, "--right", "read")
    expect("P52", save(ann, "second") == 0 and not any(learns(user, "second") for user in (eve, bob)) and not learns(eve, "first"), "an owner whom the administrators made gets no key, and gives none")
    sh(f"cp -a {ann.profile} {ann.home}/early")
    go_back("shared", "trial")
    expect("P52", save(ann, "third") != 0 and not learns(bob, "third"), "Ann does not save under the key that Bob has")
    go_back("before", None)
    sh(f"rm -r {ann.profile}; mv {ann.home}/early {ann.profile}")
    eve.insist("project", "create", "trial")
    eve.insist("share", "trial", ann.key, "--right", "write")
    expect("P52", save(ann, "fourth") != 0 and keel(ann, "--timeout", 8, "cp", "-", "keel://trial/large", content=L.make("secret", 3 << 20))[0] != 0 and not leaked(), "Ann does not save in the clear")


def deliver(user, file):
    """Sends the first order of an administrator's file to every member of the catalog, as anyone could who had seen it."""
    body = bytes.fromhex("".join(file.read_text().split()[3:]))
    signatures = min(body.find(key) for key in map(bytes.fromhex, w.signers) if key in body)
    order = body[4 : signatures + 96 * body[signatures - 4]]
    key = flood.ed25519.Ed25519PrivateKey.from_private_bytes(bytes.fromhex((user.profile / "user.key").read_text().strip()))
    addresses = [(s.ip, 7400) for s in members("0") if s.process]
    cluster = flood.cluster_of(addresses[0])
    request = cluster + flood.public(key) + struct.pack("<Q", int((now() + 60) * 1e6)) + os.urandom(8) + bytes(20) + b"\4" + order
    submit = flood.frame(b"\0\0" + struct.pack("<QQQx", 1, 0, 0) + request + key.sign(flood.digest(b"keel/request/1", request)) + bytes(9) + b"\xff\xff" + bytes(4))
    connections = [flood.Connection(address, cluster, key=key) for address in addresses]
    for connection in connections:
        connection.send(submit)
    print("delivered:", [connections[0].receive()[:60] for _ in range(2)][1], flush=True)
    time.sleep(4)


def orders():
    """P49: orders with too few signatures, replayed orders, and retired keys after a `rotate` that was cut short."""
    cluster(SIX + ["boston"], SIX[:2])
    ann, bob = (L.User(w, name, "bergen").enrol() for name in ("ann", "bob"))
    ann.insist("project", "create", "p"), keel(ann, "cp", "-", "keel://p/a", content=b"one")
    files = [w.scratch / f"key{n}" for n in range(4)]
    w.signers = [w.admin_key, *[w.keel(w.admin, "admin", "keygen", file)[1].split()[-1][-64:] for file in files]]
    manages = lambda user, group: keel(user, "group", "add", group, user.key)[0] == 0

    def planned(*words, keys=(), limit=5):
        """The file that the command leaves, whether it ends or still waits for signatures."""
        sh(f"rm -rf {w.admin}/orders")
        keel(None, "admin", *words, *[word for key in keys for word in ("--key", key)], limit=limit)
        return Path(shutil.copy(next((w.admin / "orders").glob("*.keel")), w.scratch / os.urandom(4).hex()))

    expect("the probe", keel(None, "admin", "rotate", "--threshold", 2, *w.signers[:3], "--key", files[0])[0] == 0, "three administrators, of whom two must sign")
    sign = lambda file: keel(None, "admin", "sign", file, "--key", files[0])
    first = planned("group", "lab", "--manager", "ann")
    DOCTORED and sign(first)
    deliver(ann, first)
    expect("P49", not manages(ann, "lab"), "an order with one signature of two changes nothing")
    sign(first), deliver(ann, first)
    expect("the probe", manages(ann, "lab"), "with two it is obeyed, whoever delivers it")
    keel(None, "admin", "group", "lab", "--dismiss", "ann", "--key", files[0])
    if DOCTORED:
        sign(first := planned("group", "lab", "--manager", "ann"))
    each(Server.cut_power, w.servers), each(Server.start, w.servers)
    time.sleep(5)
    deliver(ann, first)
    expect("P49", not manages(ann, "lab"), "its replay, after a dismissal and a power cut, changes nothing")

    sign(unsent := planned("group", "other", "--manager", "bob"))
    sh(f"cp -a {w.admin} {w.scratch}/thief")
    ring = members(ring_of(ann, "keel://p/a"))
    ring[0].cut_power()
    rotate = ["admin", "rotate", "--threshold", 2, *w.signers[3:], *[word for file in files for word in ("--key", file)]]
    for limit in [0.3 * 1.25**n for n in range(20)] * (not DOCTORED):  # Killed ever later, until the catalog has it. It is not run again.
        keel(None, *rotate, limit=limit)
        time.sleep(2)
        if w.keel(w.admin, "admin", "invite", "x", "--out", w.scratch / os.urandom(4).hex(), "--key", files[0], "--yes", limit=10)[0] != 0:
            break
    ring[0].start()
    until = now() + 60
    while "retired administrators" in (said := keel(None, "status")[1]) and now() < until:
        time.sleep(1)
    expect("P49", "retired administrators" not in said, "the members complete the change by themselves")
    deliver(ann, unsent)
    expect("P49", not manages(bob, "other"), "an order that the retired keys signed earlier changes nothing")
    for words in (["split", "--at", "p/m"], ["set-owner", "p", "bob"], ["set-quota", "p", "1B"]):  # From a profile that has not heard.
        sh(f"rm -rf {w.scratch}/copy; cp -a {w.scratch}/thief {w.scratch}/copy")
        w.keel(w.scratch / "copy", "admin", *words, "--key", files[0], "--yes", limit=10)
    expect("P49", not any("-" in ring["ring"] for ring in status()[1]["rings"]), "retired keys split no ring")
    expect("P49", keel(bob, "cat", "keel://p/a")[0] == 6, "name no owner")
    expect("P49", keel(ann, "cp", "-", "keel://p/b", content=b"more")[0] == 0, "and set no quota")
    expect("P83", keel(None, "admin", "split", "--at", "p/g", "--key", files[2], "--key", files[3], limit=40)[0] == 0, "the new keys are obeyed")


def managers():
    """P48: a manager keeps within the allowance, also in a race, revokes nobody, and has no say once dismissed."""
    cluster(SIX[:4], [])
    ann, bob = (L.User(w, name, "bergen").enrol() for name in ("ann", "bob"))
    keel(None, "admin", "group", "lab", "--manager", "ann", "--invitations", 9 if DOCTORED else 3)
    invite = lambda n: keel(ann, "group", "invite", "lab", f"new{n}", "--out", ann.home / str(n))[0]
    codes = each(invite, range(5)) + [invite(n) for n in range(5, 9)]
    made = [n for n, code in enumerate(codes) if code == 0]
    expect("P48", len(made) == 3, f"an allowance of three gives three invitations: {codes}")
    login = lambda name, n: w.keel(w.scratch / name, "login", ann.home / str(n), site="bergen")[0]
    codes = each(lambda n: login(f"racer{n}", made[n if DOCTORED else 0]), range(4))
    expect("P48", codes.count(0) == 1, f"of four who race for one invitation, one gets in: {codes}")
    w.keel(w.admin if DOCTORED else ann.profile, "admin", "revoke", "bob", "--yes", site="bergen", limit=8)
    expect("P48", keel(bob, "project", "create", "b")[0] == 0, "a manager revokes nobody")
    DOCTORED or keel(None, "admin", "group", "lab", "--dismiss", "ann")
    expect("P48", login("late", made[-1]) != 0 and keel(ann, "group", "add", "lab", ann.key)[0] != 0, "a dismissal voids her invitations and her say")


def lost_keys():
    """P55, P54: a recovery key brings back a private project, after changes of its key, a split and a power cut."""
    cluster(SIX, SIX[:2])
    ann, bob, cy = (L.User(w, name, "bergen").enrol() for name in ("ann", "bob", "cy"))
    ann.insist("project", "create", "secret", "--private", "--recovery-key", key := w.scratch / "recovery")
    sent = {}
    for version in (1, 2, 3):
        bob.join(ann, "secret")
        for path, size in (("a", 100), ("z", 2_500_000)):
            ann.put(("secret", path), sent.setdefault((path, version), L.make("secret", size)))
        version == 1 and keel(None, "admin", "split", "--at", "secret/m")
        version < 3 and ann.insist("unshare", "secret", bob.key)
    keel(None, "admin", "revoke", "ann"), shutil.rmtree(ann.profile)
    each(Server.cut_power, w.servers), each(Server.start, w.servers)
    time.sleep(5)
    members(ring_of(bob, "keel://secret/a"))[0].stop()
    for limit in [0.3, 0.6, 0.9, 60] * (not DOCTORED):
        keel(cy, "project", "recover", key, limit=limit)
    read = lambda user, path, version: w.keel(user.profile, "cat", "--version", version, f"keel://secret/{path}", site="bergen")[:2]
    expect("P55", all(read(cy, *which) == (0, data) for which, data in sent.items()), "whoever has the recovery key reads every version")
    expect("P55", keel(cy, "unshare", "secret", bob.key)[0] == 0 and cy.put(("secret", "z"), L.make("secret", 100))["exit"] == 0, "and is an owner")
    expect("P54", read(bob, "z", 3 if DOCTORED else 4) == (6, b""), "the member whom she removed reads nothing")


def formats():
    """P92: folders and files of other formats, and layouts that cannot keep the promises, are refused and left alone."""
    cluster(SIX[:4], [], wan=0)
    ann = L.User(w, "ann", "bergen").enrol()
    ann.insist("project", "create", "p"), keel(ann, "cp", "-", "keel://p/a", content=b"one"), keel(ann, "certificate", "export", "keel://p/a", ann.home / "cert")
    (server := w.primaries[0]).stop()
    ours = int((mark := next(server.data.glob("format-*"))).name[7:])
    for other in (OLDEST["data"] - 1, ours + 1):
        DOCTORED or mark.rename(server.data / f"format-{other}")
        sh(f"rm -rf {server.folder}/was; cp -a {server.data} {server.folder}/was")
        done = sh(f"timeout 5 keel serve {server.folder}", check=False, capture_output=True, encoding="utf-8")
        is_same = not sh(f"diff -rq {server.data} {server.folder}/was", check=False).returncode
        expect("P92", done.returncode == 1 and f" {other}" in done.stderr and f" {ours}" in done.stderr and is_same, f"a folder of format {other} is refused and left alone: {done.stderr[-300:]}")
        DOCTORED or (server.data / f"format-{other}").rename(mark)
    server.start()
    for file, words in ((ann.home / "cert", ["certificate", "check", ann.home / "cert"]), (w.scratch / "made/founding.keel", ["login", w.scratch / "made/founding.keel", "--site", "bergen"])):
        head, _, rest = file.read_text().partition("\n")
        kind, _, number = head.rpartition(" ")
        for other in (OLDEST[file.name] - 1, int(number) + 1):
            DOCTORED or file.write_text(f"{kind} {other}\n{rest}")
            code, _, err = keel(ann, *words)
            expect("P92", code != 0 and f" {other}" in err and f" {number}" in err, f"a {file.name} of format {other} is refused, with both numbers")
    spec = (w.scratch / "cluster.toml").read_text()
    layouts = {"three sites": re.sub(f'site = "({"|".join(w.sites[3:])})"', 'site = "bergen"', spec), "one address twice": spec.replace(w.servers[1].ip, server.ip), "one key twice": spec.replace(w.servers[1].key, server.key), "too high a threshold": spec.replace("threshold = 1", "threshold = 2")}
    for n, (name, text) in enumerate(layouts.items()):
        (w.scratch / "bad.toml").write_text(spec if DOCTORED else text)
        expect("P92", keel(None, "admin", "init", w.scratch / "bad.toml", "--out", w.scratch / f"bad{n}")[0] != 0, f"a layout with {name} is refused")


def lone_liar():
    """P15, P69: while one member lies and every other server is silent, a read is unavailable, and no failed verification."""
    cluster(SIX[:4], [])
    ann = L.User(w, "ann", "bergen").enrol()
    ann.insist("project", "create", "p"), keel(ann, "cp", "-", "keel://p/a", content=b"one")
    liar, *others = w.primaries
    w.liars, liar.attacks = [liar], [("lie", now(), now() + 1000)]
    liar.stop(), liar.start()
    time.sleep(5)
    each(lambda s: s.send(signal.SIGSTOP), others)
    reads = [[*stale, *words] for stale in ([], ["--max-stale", "1h"]) for words in (["cat", "keel://p/a"], ["stat", "keel://p/a"], ["ls", "keel://p"], ["log", "keel://p/a"])]
    results = each(lambda words: keel(ann, "--timeout", 4, *words), reads * 3)
    expect("P69", all(code in (0, 5) for code, _, _ in results), f"reads exit with {[code for code, _, _ in results]}")
    expect("P15", all(said in ("", "one") for words, (_, said, _) in zip(reads * 3, results) if "cat" in words), "and give no false byte")


def late_seat():
    """P86: a server that holds an order to join, and is then named as lost, runs on. It takes no seat beside the lost member."""
    cluster(SIX + ["bergen"], SIX[:2])
    ann = L.User(w, "ann", "boston").enrol()
    ann.insist("project", "create", "p", "--home", "bergen", "--faults", 1), keel(ann, "cp", "-", "keel://p/a", content=b"one")
    before = members(ring := ring_of(ann, "keel://p/a"))
    leaver, dead = next(s for s in before if s.site == "bergen"), next(s for s in before if s.site != "bergen")
    joiner = next(s for s in w.primaries if s.site == "bergen" and s is not leaver)
    w.cut("joiner", both_ways([joiner]))  # The operator still reaches it.
    keel(None, "admin", "drain", leaver.name, limit=8)
    dead.cut_power()
    code, said, _ = keel(None, "admin", "recover", "--lost", f"{dead.name},{joiner.name}")
    expect("P86", code == 0, f"recover ends well, and withdraws moves in {said.count('withdraw any unfinished move')} rings")
    w.cut("joiner", [])
    time.sleep(30)
    expect("P86", not {dead, joiner} <= set(members(ring)), "the ring does not have both named servers")
    joiner.stop()
    expect("P86", keel(ann, "cp", "--if-version", 1, "-", "keel://p/a", content=b"two")[0] == 0, "and saves without them")


def shaken(servers, job):
    """Does the job while one of the servers after another loses power."""
    def shake():
        for server in itertools.cycle(servers):
            server.cut_power(), time.sleep(1), server.start()
            until = now() + 30
            while server.health()[0] != 200 and now() < until:
                time.sleep(0.2)
            if done.wait(1):
                return

    done = threading.Event()
    (thread := threading.Thread(target=shake)).start()
    try:
        job()
    finally:
        done.set(), thread.join()


def policy():
    """P90, P91: with no policy, or a paused one, nothing moves. Then a dead primary is replaced, and not by one in `--except`."""
    cluster(SIX + SIX[:2] * 2, SIX[:1])
    ann = L.User(w, "ann", "bergen").enrol()
    ann.insist("project", "create", "p", "--home", "bergen")
    ann.put(("p", "a"), data := L.make("p", 2_500_000))
    seats = lambda: {(ring["ring"], name) for ring in status()[1]["rings"] for name in ring["members"]}
    dead = next(s for s in members(ring_of(ann, "keel://p/a")) if s.site in SIX[:2])
    excepted = next(s for s in w.primaries if s.site == dead.site and s is not dead)
    brisk = ["--replace-after", "10s", "--rest", "10s", "--period", "2s", "--larger-than", "1TB"]
    expect("the probe", keel(None, "admin", "balance", "set", *brisk, "--except", *[s.name for s in w.primaries if (s is excepted) != DOCTORED])[0] == 0, "a policy is signed")
    DOCTORED or keel(None, "admin", "balance", "pause")
    before = seats()
    dead.cut_power()
    time.sleep(15)
    (other := next(s for s in members("0") if s.site != dead.site)).stop(), other.start()
    time.sleep(25)
    expect("P90", seats() == before, "a paused policy moves nothing, also after a member of the catalog has restarted")
    keel(None, "admin", "balance", "resume")
    until = now() + 150
    while any(name == dead.name for _, name in seats()) and now() < until:
        time.sleep(3)
    after = seats()
    expect("P90", not any(name == dead.name for _, name in after), "once it is resumed, the dead primary is replaced in every ring")
    expect("P91", not any(name == excepted.name for _, name in after - before), f"{excepted.name} is excepted, and gains no seat: {sorted(after - before)}")
    sites = lambda some: {(ring, w.hosts[name].site) for ring, name in some if name != dead.name}
    expect("P91", sites(before) <= sites(after) and len(after) == len(before), "no ring is smaller, and no live server's seat has left its site")
    members(ring_of(ann, "keel://p/a"))[0].stop()
    expect("P4", w.keel(ann.profile, "cat", "keel://p/a", site="bergen")[:2] == (0, data), "the file is there")


def erasures():
    """P76, P7: deleting one version by S3 erases that one alone, while members lose power and the ring splits."""
    cluster(secondaries=SIX[:2])
    ann, bob = (L.User(w, name, "bergen").enrol() for name in ("ann", "bob"))
    ann.insist("project", "create", "p"), bob.join(ann, "p")
    s3, rng, kept, erased = L.Gateway(ann, 9000).s3, random.Random(), {key: {} for key in "az"}, []
    s3.put_bucket_versioning(Bucket="p", VersioningConfiguration={"Status": "Enabled"})
    read = lambda key, *words: w.keel(bob.profile, "cat", *words, f"keel://p/{key}", site="bergen")[:2]

    def work(key):
        versions = kept[key]
        for step in range(40):
            if len(versions) < 3 or rng.random() < 0.4:
                data = L.make("p", rng.choice([100, 5000, 200_000]))
                versions[int(s3.put_object(Bucket="p", Key=key, Body=data)["VersionId"])] = data
                continue
            victim = rng.choice([max(versions), *versions])
            DOCTORED or s3.delete_object(Bucket="p", Key=key, VersionId=str(victim))
            del versions[victim]
            erased.append((key, victim))
            got, listed = s3.get_object(Bucket="p", Key=key), s3.list_object_versions(Bucket="p", Prefix=key)["Versions"]
            is_true = (int(got["VersionId"]), got["Body"].read()) == max(versions.items()) and [int(it["VersionId"]) for it in listed] == sorted(versions, reverse=True)
            expect("P76", is_true and read(key) == (0, versions[max(versions)]), f"after {key} {victim} is deleted, the others are listed, and the newest is current")

    split = lambda: (time.sleep(8), keel(None, "admin", "split", "--at", "p/m"))
    keel(ann, "cp", "-", "keel://p/first", content=b"x")
    shaken(members(ring_of(ann, "keel://p/first")), lambda: each(lambda job: job(), [split, lambda: work("a"), lambda: work("z")]))
    each(Server.cut_power, w.servers), each(Server.start, w.servers)
    time.sleep(5)
    expect("P76", all(read(key, "--version", n) == (0, data) for key in kept for n, data in kept[key].items()), "after a power cut, each version that was not deleted is there under its id")
    expect("P7", all(read(key, "--version", n) == (3, b"") for key, n in erased), f"and none of the {len(erased)} that were")


def whole_folders():
    """P57, P59, P63, P66: folders are copied, moved and deleted, and a download is killed, while members lose power."""
    cluster(secondaries=SIX[:2])
    ann, bob = (L.User(w, name, "bergen").enrol() for name in ("ann", "bob"))
    ann.insist("project", "create", "p"), bob.join(ann, "p")
    (source := ann.home / "in").mkdir()
    sh(f"cd {source} && mkdir -m 750 empty sub && ln -s ../0 sub/link && for n in $(seq 0 199); do echo $n > $n; chmod $((n % 2 ? 640 : 755)) $n; touch -d @$((1500000000 + n)) $n; done")
    describe = lambda folder: sh(f"cd {folder} && (find . -mindepth 1 ! -type f -printf '%p %y %m %l\\n'; find . -type f -printf '%p %m %Ts\\n' -exec cat {{}} +) | sort", capture_output=True).stdout
    listing = lambda user, *words: [it["path"] for it in L.objects(w.keel(user.profile, *words, "ls", "-r", "keel://p/f/", site="bergen")[1])]

    def copies():
        for n, words in enumerate((["cp", "-r"], ["sync"])):
            codes = keel(ann, *words, source, f"keel://p/c{n}")[0], keel(bob, *words, f"keel://p/c{n}", back := bob.home / f"back{n}")[0]
            DOCTORED and (back / "7").chmod(0o600)
            expect("P63", codes == (0, 0) and describe(back) == describe(source), f"{words[0]} keeps bytes, permissions, times, links and empty folders")

    def moves():
        ann.insist("cp", "-r", source, "keel://p/f/0")
        count, seen, until = len(listing(bob)), [], now() + 20

        def move():
            while now() < until:
                (at,) = {path.split("/")[1] for path in listing(ann)}
                DOCTORED and keel(ann, "cp", "-", f"keel://p/f/{at}/more", content=b"x")
                keel(ann, "mv", "-r", f"keel://p/f/{at}", f"keel://p/f/{int(at) + 1}")

        def look(*words):
            while now() < until:
                seen.append(listing(bob, *words))

        each(lambda job: job(), [move, look, lambda: look("--max-stale", "1h")])
        folders = [{path.split("/")[1] for path in paths} for paths in seen]
        expect("P57", all(len(paths) == count for paths in seen) and all(len(it) == 1 for it in folders), f"each of {len(seen)} listings has the folder whole, under one of {len(set().union(*folders))} names")

    def races():
        for n in range(12):
            ann.insist("cp", "-r", source, folder := f"keel://p/r{n}")
            words = ["mv", "-r", folder, f"{folder}-moved"] if n % 2 else ["rm", "-r", folder]
            save = lambda: (time.sleep(0.04 * n), keel(bob, "cp", "--if-version", 1, "-", f"{folder}/99", content=b"newer"))[1]
            (code, *_), (saved, *_) = each(lambda job: job(), [lambda: keel(ann, *words), save])
            DOCTORED and keel(ann, "rm", f"{folder}/99")
            stays = "newer" in [keel(bob, "cat", f"{name}/99")[1] for name in (folder, f"{folder}-moved")]
            was_listed = words[0] == "rm" and code == 0  # The save came before the listing. Only the timing could tell otherwise.
            expect("P59", saved in (0, 4) and code in (0, 4) and (saved == 4 or stays or was_listed), f"{words[0]} -r ({code}) races with a save ({saved})")

    def download():
        ann.put(("p", "large"), data := L.make("p", 40_000_000))
        (folder := bob.home / "down").mkdir()
        w.desks["bergen"].narrow(40)
        received = lambda: json.loads(sh(f"ip -j -s link show {w.desks['bergen'].link}", capture_output=True).stdout)[0]["stats64"]["tx"]["bytes"]
        for _ in range(6):
            code = keel(bob, "cp", "keel://p/large", folder / "large", limit=4)[0]
            expect("P66", (folder / "large").read_bytes() == data if code == 0 else not (folder / "large").exists(), "a download that is killed leaves no wrong file")
            parts = list(folder.glob(".keel-*.part"))
            if code == 0 or parts and parts[0].stat().st_blocks * 512 > 20e6:
                break
        DOCTORED and [part.unlink() for part in parts]
        before = received()
        expect("P66", keel(bob, "cp", "keel://p/large", folder / "large")[0] == 0 and (folder / "large").read_bytes() == data, "the next gets the file")
        expect("P66", received() - before < len(data), f"and resumes: it took {received() - before} bytes")

    keel(ann, "cp", "-", "keel://p/first", content=b"x")
    shaken(members(ring_of(ann, "keel://p/first")), lambda: [job() for job in (copies, moves, races, download)])


def main(probes):
    global out
    out = Path(sys.argv[2]).resolve()
    (out / "scratch").mkdir(parents=True)
    sh(f"mkdir -p /run/netns && mount -t tmpfs none /run/netns && mount -t tmpfs -o size=8G none {out}/scratch")
    probes[sys.argv[1]]()
    panics = [path.name for path in (out / "logs").glob("*.log") if "panicked" in path.read_text(errors="replace")]
    expect("P40", not panics, f"no panic {panics}")
    sys.stdout.flush()
    os._exit(bool(failures))


if __name__ == "__main__":
    main(globals())
