#!/usr/bin/env python3
"""More probes, of the parts of promises that the runs do not reach. It needs root. `edges.py NAME OUT [--doctored] [--big]`

With `--doctored`, each but `divided_quota`, `removed_site`, `removed_twice` and `removed_and_reused` spoils its own situation, and must fail. CHECK_SEED seeds their choices.
CHECK_CASES shortens `watch`.
"""

import probes  # First, since it enters the private namespaces.

import contextlib, hashlib, http.server, json, os, random, re, signal, subprocess, sys, threading, time, urllib.parse, urllib.request
from pathlib import Path

import load as L
from probes import DOCTORED, SIX, both_ways, cluster, expect, keel, members, ring_of, shaken, status
from world import Server, each, now, sh

F = 2 if "--big" in sys.argv else 1
rng = random.Random(os.environ.get("CHECK_SEED"))


def users(w, site, *names):
    return [L.User(w, name, site).enrol() for name in names]


def quietly(user, *words, **more):
    return user.world.keel(user.profile, *words, site=user.site, **more)


def project(owner, name, *others, flags=()):
    """Makes a project with a first file, and gives its ring."""
    owner.insist("project", "create", name, "--faults", F, "--home", owner.site, *flags)
    for other in others:
        other.join(owner, name)
    keel(owner, "cp", "-", f"keel://{name}/first", content=b"first")
    return ring_of(owner, f"keel://{name}/first")


def leader_first(ring):
    leader = next(it["leader"] for it in status()[1]["rings"] if it["ring"] == ring)
    return sorted(members(ring), key=lambda s: s.name != leader)


def attack(w, servers, kind):
    """The servers restart with this attack inside, or honest if it is None."""
    w.liars = list(servers)
    for server in servers:
        server.attacks = [(kind, now(), now() + 3600)] * bool(kind)
        server.stop(), server.start()


def healthy(servers, patience=90):
    until = now() + patience
    while any(s.health()[0] != 200 for s in servers) and now() < until:
        time.sleep(0.5)
    return now() < until


@contextlib.contextmanager
def meanwhile(*jobs):
    """Repeats each job, in a thread of its own, until the block ends."""
    def repeat(job):
        try:
            while not done.is_set():
                job()
        except Exception as error:
            expect("the probe", False, repr(error))

    done = threading.Event()
    threads = [threading.Thread(target=repeat, args=(job,)) for job in jobs]
    [thread.start() for thread in threads]
    try:
        yield
    finally:
        done.set(), [thread.join() for thread in threads]


class Bystander:
    """A user who saves new files and reads them back, and is owed every answer."""

    def __init__(self, user, name, sizes=(100, 100, 5000, 200_000)):
        self.user, self.name, self.sizes, self.saved, self.failed, self.slowest = user, name, sizes, {}, [], 0

    def __call__(self):
        url, data, t0 = f"keel://{self.name}/{rng.choice('bz')}/{os.urandom(4).hex()}", os.urandom(rng.choice(self.sizes)), now()
        code, _, err = quietly(self.user, "cp", "-", url, content=data)
        self.slowest = max(self.slowest, now() - t0)
        if code == 0:
            self.saved[url] = data
            code, said, err = quietly(self.user, *rng.choice([[], ["--max-stale", "1h"]]), "cat", url)
            code = code or said != data and "other bytes"
        if code != 0:
            self.failed.append((round(t0 - self.user.world.t0), code, err[-300:]))

    def judge(self, promise, during):
        expect(promise, self.saved and not self.failed, f"{during}, {len(self.saved)} saves and reads succeed, a save in at most {self.slowest:.1f} s, and {len(self.failed)} fail: {self.failed[:3]}")

    def all_are_there(self):
        return all(each(lambda url: quietly(self.user, "cat", url)[:2] == (0, self.saved[url]), self.saved, 6))


def peak_mib(process, field="VmHWM"):
    return int(re.search(field + r":\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) >> 10


def large_uploads():
    """P32: files of many chunks go up, by file, pipe and S3, while f members misbehave, and while every seat moves."""
    w = cluster(SIX + SIX[:4], SIX[:2])
    ann, bob = users(w, "bergen", "ann", "bob")
    ring = project(ann, "open", bob)
    project(ann, "secret", bob, flags=["--private", "--no-recovery-key"])
    s3, sent = L.Gateway(ann, 9000).s3, {}

    def upload(name, how):
        data, path = os.urandom(12_000_000), f"{rng.choice('az')}/{os.urandom(4).hex()}"
        (local := ann.home / path[2:]).write_bytes(data)
        try:
            code = s3.upload_file(str(local), name, path) or 0 if how == "s3" else keel(ann, "cp", local if how == "file" else "-", f"keel://{name}/{path}", content=data * (how == "pipe"))[0]
        except Exception as error:
            code = repr(error)
        local.unlink()
        sent.update({f"keel://{name}/{path}": data} if code == 0 else {})
        return code

    uploads = lambda: each(lambda it: upload(*it), [("open", "file"), ("open", "pipe"), ("open", "s3"), ("secret", rng.choice(["file", "pipe", "s3"]))])
    for kind in ["pause"] if DOCTORED else ["pause", "silent", "lie", "equivocate", "replay_old", "slow_relay", "false_busy", "starve"]:
        order = leader_first(ring)
        bad = (order if kind in ("lie", "starve", "equivocate") or rng.random() < 0.5 else rng.sample(order, len(order)))[: F + DOCTORED]
        [s.send(signal.SIGSTOP) for s in bad] if kind == "pause" else (attack(w, bad, kind), time.sleep(3))
        codes = uploads()
        expect("P32", codes == [0] * 4, f"with {kind} at {[s.name for s in bad]}, the uploads end with {codes}")
        if DOCTORED:
            return
        attack(w, bad, None), healthy(bad)
    codes, leavers = [], [s for s in members(ring) if s.site in SIX[:4]]
    with meanwhile(lambda: (codes.extend(uploads()), time.sleep(4))):
        time.sleep(0.5)
        orders = [keel(None, "admin", *words)[0] for words in (["split", "--at", "open/m"], ["drain", *[s.name for s in leavers]])]
    expect("P32", orders == [0, 0] and not any(codes), f"while the ring splits and {len(leavers)} seats move, the uploads end with {codes}")
    each(Server.stop, leavers + members(ring)[:1])
    expect("P32/P84", all(quietly(bob, "cat", url)[:2] == (0, data) for url, data in sent.items()), f"all {len(sent)} come back without the leavers and one more member")


def save_flood():
    """P39: one user floods a ring with empty files, uploads and cold reads. A colleague in that very ring gets every answer."""
    w = cluster(secondaries=SIX[:2])
    ann, eve = users(w, "bergen", "ann", "eve")
    ring = project(ann, "p", eve)
    (small := eve.home / "small").mkdir(), [(small / str(n)).touch() for n in range(10_000)]
    floods = {
        "empty files": lambda: quietly(eve, "cp", "-r", small, f"keel://p/flood/{os.urandom(4).hex()}", limit=8),
        "uploads": lambda: quietly(eve, "cp", "-", f"keel://p/large/{os.urandom(4).hex()}", content=os.urandom(8_000_000), limit=8),
        "reads": lambda: quietly(eve, "verify", "-r", "--read", "keel://p", limit=8),
    }
    for name, flood in floods.items():
        [s.stop() for s in members(ring)[: (F + 1) * DOCTORED]]
        with meanwhile(*[flood] * 4, colleague := Bystander(ann, "p")):
            time.sleep(12)
        colleague.judge("P39", f"beside a flood of {name}")
        if DOCTORED:
            return
    keel(ann, "du", "keel://p")


def memory():
    """P41: a secondary's disk and memory, and a gateway's memory, while far more passes through than they may hold."""
    w = cluster(SIX[:4], ["bergen"], wan=0)
    (ann,), cache = users(w, "bergen", "ann"), w.servers[-1]
    ann.insist("project", "create", "p")
    if DOCTORED:
        sh(f"sed -i 's/^cache_bytes.*/cache_bytes = 1000000000/' {cache.folder}/server.toml")
        cache.stop(), cache.start()
    (large := ann.home / "large").write_bytes(data := os.urandom(256 << 20))
    (small := ann.home / "small").mkdir(), [(small / str(n)).write_bytes(os.urandom(40_000)) for n in range(3000)]
    ann.insist("cp", large, "keel://p/large"), ann.insist("cp", "-r", small, "keel://p/small")
    used = lambda: int(sh(f"du -sm {cache.data}", check=False, capture_output=True).stdout.split()[0])
    disk, ports = [], iter(range(9000, 9100))

    def through_a_gateway(count, job):
        gateway = L.Gateway(ann, next(ports))
        gateway.s3.head_object(Bucket="p", Key="small/0")
        rest = peak_mib(gateway.process, "VmRSS")
        is_right = all(each(lambda _: job(gateway.s3), range(count)))
        peak = peak_mib(gateway.process)
        gateway.process.kill()
        expect("P41", is_right and peak - rest <= 60 * count, f"for {count} times {job.__name__}, a gateway grows from {rest} to {peak} MiB")

    def get(s3):
        return s3.get_object(Bucket="p", Key="large")["Body"].read() == data

    def stalled_get(s3):
        body = s3.get_object(Bucket="p", Key="large")["Body"]
        time.sleep(6)
        return body.read() == data

    def put(s3):
        return s3.put_object(Bucket="p", Key="copy", Body=os.urandom(256 << 20))

    with meanwhile(lambda: (disk.append(used()), time.sleep(0.1))):
        for _ in range(2):
            healthy([cache])
            each(lambda url: ann.insist("verify", "-r", "--read", url), ["keel://p/small", "keel://p"] * 2)
            cache.stop(), cache.start()
        for count, job in [(1, get), (1, stalled_get), (1, put), (6, stalled_get)] * (not DOCTORED):
            through_a_gateway(count, job)
    expect("the probe", max(disk) > 30, "the secondary has cached content")
    expect("P41", max(disk) <= 64 + 16, f"with `cache_bytes` of 64 MiB, and 16 MiB allowed for the rings' state, its folder has at most {max(disk)} MiB in {len(disk)} samples")
    expect("P41", cache.peak_kb >> 10 <= 256, f"with `memory_bytes` of 256 MiB, it takes {cache.peak_kb >> 10} MiB")


def quotas():
    """P50: a quota or a cap is set while saves run, in a project that is whole, splitting or split."""
    w = cluster(secondaries=SIX[:2])
    ann, bob = users(w, "bergen", "ann", "bob")
    SIZE, LIMIT = 100_000, 12_000_000
    for name in ["whole"] if DOCTORED else ["whole", "whole-cap", "splitting", "splitting-cap", "split", "split-cap"]:
        project(ann, name, bob)
        split, saves, full = lambda: keel(None, "admin", "split", "--at", f"{name}/m")[0], [], threading.Event()
        limit = lambda n: keel(None, "admin", "set-quota", name, f"{n}B")[0] if "cap" in name else keel(ann, "project", "set", name, "--quota", f"{n}B")[0]
        name in ("split", "split-cap") and (split(), time.sleep(10))

        def save():
            t0, url = now(), f"keel://{name}/{rng.choice('az')}/{os.urandom(4).hex()}"
            saves.append((t0, code := quietly(bob, "cp", "-", url, content=os.urandom(SIZE))[0], url))
            code == 6 and full.set()

        with meanwhile(*[save] * 4):
            time.sleep(0.5)
            codes = each(lambda job: job(), [split] * ("splitting" in name) + [lambda: (time.sleep(rng.uniform(0, 2) * ("splitting" in name)), limit(LIMIT * (1 + DOCTORED)))[1]])
            retries = [limit(LIMIT)] if codes[-1] else []  # A command that did not finish must be run again.
            returned = now()
            full.wait(60), time.sleep(3)
        shown = sum(it["size"] for it in L.objects(quietly(ann, "ls", "-r", f"keel://{name}")[1]))
        early, ends = sum(t0 < returned and code == 0 for t0, code, _ in saves) * SIZE, sorted({code for _, code, _ in saves}, key=str)
        expect("the probe", early < LIMIT and not any(retries), f"{name}: the commands exit with {codes + retries}, after {early} bytes")
        expect("P50", shown <= LIMIT and ends == [0, 6], f"{name}: it holds {shown} of {LIMIT} bytes, and {len(saves)} saves exit with {ends}")
        url = next(url for _, code, url in saves if code == 0)
        codes = [limit(LIMIT // 2)] + [keel(ann, *words)[0] for words in (["project", "set", name, "--keep-for", "1d", "--keep-versions", 3, "--yes"], ["rm", url], ["rm", "--erase-version", 1, url])]
        expect("P50", codes == [0] * 4, f"{name}: when it is full, it can shorten its limits, delete and erase: {codes}")


def divided_quota():
    """P50: one ring of a split project grows after the owner's command has read the ledgers, and the command is then killed."""
    w = cluster(secondaries=["bergen", "boston"])
    (ann,), (bob,) = users(w, "bergen", "ann"), users(w, "boston", "bob")
    project(ann, "p", bob), keel(None, "admin", "split", "--at", "p/m"), time.sleep(10)
    w.cut("hold", [(w.desks["bergen"], s) for s in w.primaries])
    command = w.spawn([*w.desks["bergen"].enter, "keel", "project", "set", "p", "--quota", "100000B"], env={**os.environ, "KEEL_HOME": str(ann.profile)})
    time.sleep(3)
    codes = [keel(bob, "cp", "-", "keel://p/z", content=bytes(90_000))[0]]
    w.cut("hold", [])
    while command.poll() is None and not bob.insist("project", "show", "p")[0]["quota"]:
        pass
    command.kill(), time.sleep(5)
    expect("the probe", codes == [0] and bob.insist("project", "show", "p")[0]["quota"] == 100_000, "the quota is set")
    code = keel(bob, "cp", "-", "keel://p/a", content=bytes(40_000))[0]
    expect("P50", code == 6, f"a save that would take the project to 130% of it exits with {code}")


def saw_only():
    """P59, P62: each command has looked, and is held back from the primaries while a colleague saves. Then the leader loses power."""
    w = cluster(secondaries=["bergen", "boston"])
    (ann,), (bob,) = users(w, "bergen", "ann"), users(w, "boston", "bob")
    project(ann, "p", bob), project(ann, "q", bob), project(ann, "secret", bob, flags=["--private", "--no-recovery-key"])
    keel(None, "admin", "split", "--at", "p/y")
    for name in ("p", "secret"):
        url, local = lambda case, path="": f"keel://{name}/{case}/{path}", lambda case: ann.home / f"{name}-{case}"
        cases = {
            "rm": ["rm", "-r", url("rm")],
            "mv": ["mv", url("mv", "x"), url("mv", "moved")],
            "mv-r": ["mv", "-r", url("mv-r"), url("moved")],
            "mv-ring": ["mv", "-r", url("mv-ring"), url("zz")],
            "mv-project": ["mv", "--yes", url("mv-project", "x"), f"keel://q/{name}"],
            "undelete": ["restore", url("undelete", "x")],
            "undelete-r": ["restore", "-r", url("undelete-r")],
            "version": ["restore", "--version", 1, url("version", "x")],
            "at": ["restore", "-r", "--at", "THEN", url("at")],
            "at-delete": ["restore", "-r", "--at", "THEN", "--delete", url("at-delete")],
            "sync": ["sync", local("sync"), url("sync")],
            "sync-delete": ["sync", "--delete", local("sync-delete"), url("sync-delete")],
        }

        def fill(case):
            local(case).mkdir(), [(local(case) / path).write_text("one") for path in ("other", "x")[: 2 - (case == "at-delete")]]
            ann.insist("sync", local(case), url(case))

        def change(case):
            if case.startswith("sync"):
                return (local(case) / "x").unlink() if "delete" in case else (local(case) / "x").write_text("two")
            keel(ann, *(["rm"] if "undelete" in case else ["cp", "-"]), url(case, "x"), content=b"two" * ("undelete" not in case))

        each(fill, cases), time.sleep(4)
        then = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        time.sleep(4), each(change, cases)
        leader = leader_first(ring_of(ann, url("rm", "x")))[0]
        w.cut("hold", [(w.desks["bergen"], s) for s in w.primaries])
        t0 = now()
        expect("the probe", keel(ann, "ls", "-r", url("rm"))[0] == 0 and now() < t0 + 2, "a fresh listing needs only the secondary")

        def colleague():
            time.sleep(6)
            saves = each(lambda case: keel(bob, "cp", "-", url(case, "x"), content=b"newer")[0], cases)
            leader.cut_power(), w.cut("hold", [])
            return saves

        command = lambda words: lambda: (time.sleep(10 * DOCTORED), keel(ann, *[then if word == "THEN" else word for word in words])[0])[1]
        saves, *codes = each(lambda job: job(), [colleague, *map(command, cases.values())])
        for case, saved, code in zip(cases, saves, codes):
            expect("P59", (saved, code) == (0, 4) and keel(bob, "cat", url(case, "x"))[1] == "newer", f"{name}, {case}: the colleague's save stays, and the command exits with {code}")
        leader.start(), healthy([leader])


def sync_kinds():
    """P62, P64: two users sync bytes, permissions and links, with kills and power cuts. Then copies fail under `--delete`."""
    w = cluster(secondaries=SIX[:2])
    ann, bob = users(w, "bergen", "ann", "bob")
    ring, names, counts = project(ann, "p", bob), "abcd", dict.fromkeys([0, 3, 4, 5, None], 0)
    changes = []  # For each sync: its user, what the folder had held until then, and what it held before and after.

    def state(path):
        if os.path.lexists(path):
            return hashlib.md5(os.readlink(path).encode() if path.is_symlink() else path.read_bytes()).hexdigest(), path.lstat().st_mode

    def work(user, held):
        (folder := user.home / "f").mkdir(exist_ok=True)
        look = lambda: {name: state(folder / name) for name in names}
        path, edit = folder / rng.choice(names), rng.choice(["write", "write", "chmod", "chmod", "link", "remove", None, None])
        if edit == "chmod" and path.is_file() and not path.is_symlink():
            path.chmod(0o600 | rng.randrange(0o200))
        elif edit in ("write", "link", "remove"):
            path.unlink(missing_ok=True)
            edit == "write" and path.write_bytes(os.urandom(rng.choice([50, 100_000])))
            edit == "link" and path.symlink_to(os.urandom(6).hex())
        before, ends, is_up = look(), [folder, "keel://p/f"], rng.random() < 0.5
        held |= set(before.items())
        flags = ["--delete"] * (rng.random() < 0.5) + ["--force"] * DOCTORED
        code, _, err = quietly(user, "sync", *flags, *(ends if is_up else ends[::-1]), limit=rng.uniform(0.05, 0.7) if rng.random() < 0.2 else 100)
        counts[code] = counts.get(code, 0) + 1
        changes.append((user, is_up, flags, before, after := look()))
        held |= set(after.items())
        if code == 4 and rng.random() < 0.6:  # The user gives up the local copies.
            [(folder / name).unlink(missing_ok=True) for name in names if re.search(rf"/f/{name}\b", err)]

    held = {ann.key: set(), bob.key: set()}
    with meanwhile(lambda: work(ann, held[ann.key]), lambda: work(bob, held[bob.key])):
        shaken(members(ring), lambda: time.sleep(60))
    logs = {name: L.objects(quietly(ann, "log", f"keel://p/f/{name}")[1])[::-1] for name in names}
    stored = lambda it: None if it["deleted"] else (it["metadata"]["s3.etag"], int(it["metadata"]["x-amz-meta-mode"], 8))
    replaced = [(name, before[name]) for _, _, _, before, after in changes for name in names if before[name] not in (None, after[name])]
    lost = [(name, was) for name, was in replaced if was not in map(stored, logs[name])]
    expect("P62", replaced and not lost, f"each of {len(replaced)} local entries that a sync replaced is in Keel, with its kind and permissions: {lost[:3]}")
    pairs = [(name, old, new) for name in names for old, new in zip(logs[name], logs[name][1:]) if stored(old)]
    blind = [(name, old["version"]) for name, old, new in pairs if (name, stored(old)) not in held[new["author"]]]
    expect("P62", pairs and not blind, f"each of {len(pairs)} versions that a sync replaced had been in its folder: {blind[:3]}")
    expect("P64", not any(before[n] and not after[n] and "--delete" not in flags for _, _, flags, before, after in changes for n in names), "nothing local goes without --delete")
    expect("P64/P69", set(counts) == {0, 3, 4, 5, None} and counts[None] and not counts[5], f"the syncs end with {counts}, where None is a kill")

    def unprivileged(*words):
        command = [*w.desks[ann.site].enter, "setpriv", "--bounding-set=-dac_override,-dac_read_search", "keel", *map(str, words)]
        done = subprocess.run(command, env={**os.environ, "KEEL_HOME": str(ann.profile)}, capture_output=True, text=True)
        print(f"ann$ keel {words} -> {done.returncode}: {done.stderr[-300:]}")
        return done.returncode

    obstacles = {  # Each spoils the copy of `sub/new`, or the look at `sub`, and gives a way to undo that.
        "unreadable-file": lambda name, sub: ((sub / "new").chmod(0), lambda: (sub / "new").chmod(0o644)),
        "unreadable-folder": lambda name, sub: (sub.chmod(0), lambda: sub.chmod(0o755)),
        "bad-name": lambda name, sub: ((bad := sub / os.fsdecode(b"\xff")).touch(), bad.unlink),
        "quota": lambda name, sub: (ann.insist("project", "set", name, "--quota", "1000B"), lambda: ann.insist("project", "set", name, "--quota", "unlimited")),
    }
    for name, obstruct in obstacles.items():
        project(ann, name)
        (sub := ann.home / name / "sub").mkdir(parents=True)
        [path.write_text("one") for path in (sub / "kept", sub.parent / "gone")]
        ann.insist("sync", sub.parent, url := f"keel://{name}/f")
        (sub.parent / "gone").unlink(), (sub / "new").write_bytes(os.urandom(200_000))
        undo = obstruct(name, sub)[1]
        DOCTORED and undo()
        there = lambda: [keel(ann, "stat", f"{url}/{path}")[0] == 0 for path in ("gone", "sub/kept", "sub/new")]
        expect("P64", unprivileged("sync", "--delete", sub.parent, url) in (1, 6) and all(there()[:2]), f"{name}: sync --delete fails, and deletes nothing")
        DOCTORED or undo()
        expect("P64", unprivileged("sync", "--delete", sub.parent, url) == 0 and there() == [False, True, True], f"{name}: run again, it completes")
    ann.insist("sync", url, down := ann.home / "down")
    keel(ann, "rm", f"{url}/sub/kept"), keel(ann, "cp", "-", f"{url}/locked/new", content=b"new")
    (down / "locked").mkdir(), DOCTORED or (os.chown(down / "locked", 1234, 1234), (down / "locked").chmod(0o555))
    expect("P64", unprivileged("sync", "--delete", url, down) == 1 and (down / "sub/kept").exists(), "a download that cannot write one file deletes nothing")


def watch():
    """P79, P80: each fault is held steady, and `status` and /health are compared with it, and with a real save."""
    w = cluster(SIX[:4], ["bergen"])
    (ann,), cache = users(w, "bergen", "ann"), w.servers[-1]
    ring = project(ann, "p")
    hosts = [host for host in w.hosts.values() if hasattr(host, "primary")]
    faults = {  # How it is made, and whether the server then votes or serves no more.
        "kill": (Server.stop, True),
        "pause": (lambda s: s.send(signal.SIGSTOP), True),
        "cut": (lambda s: w.cut(s.name, both_ways([s])), True),
        "deaf": (lambda s: w.cut(s.name, [(other, s) for other in hosts]), True),
        "frozen disk": (lambda s: sh(f"fsfreeze -f {s.folder}"), True),
        "clock": (lambda s: s.shift_clock(-60), True),
        "full": (lambda s: s.leave_free(700), False),
        **{kind: (lambda s, kind=kind: attack(w, [s], kind), None) for kind in ("silent", "lie", "replay_old", "false_busy", "false_load")},
    }
    cases = [  # The faults, of the leader first, and the codes that `status` may have while the ring saves.
        ([], [0]), (["kill"], [8]), (["deaf"], [8]), (["frozen disk"], [8]), (["clock"], [8]), (["full"], [8]), (["silent"], [8]),
        *[([kind], [0, 8]) for kind in ("lie", "replay_old", "false_busy", "false_load")],
        (["cache cut"], [8]), (["pause", "cut"], []), (["frozen disk", "deaf"], []), (["silent", "kill"], []),
        *[([kind, "kill"], [8]) for kind in ("lie", "replay_old", "false_busy")],
    ]
    chosen = rng.sample(cases, int(os.environ.get("CHECK_CASES", len(cases))))
    # A proven lie keeps `status` at 8 for good, so those cases come last, and have one liar.
    for kinds, codes in [(["kill"], [8]), (["deaf", "cut"], [])] if DOCTORED else sorted(chosen, key=lambda case: "lie" in case[0]):
        hit = list(zip(w.primaries if "lie" in kinds else leader_first(ring), kinds)) if kinds != ["cache cut"] else [(cache, "cut")]
        [faults[kind][0](server) for server, kind in hit * (not DOCTORED)]
        time.sleep(15)
        saves = lambda: keel(ann, "--timeout", 12, "cp", "-", "keel://p/a", content=b"x")[0] == 0
        (code, said), saved = each(lambda job: job(), [status, saves])
        print([finding["text"] for finding in said.get("findings", [])])
        is_saving = next(it["saving"] for it in said["rings"] if it["ring"] == ring)
        # Beside a dead member, a liar may stop some rings and not others.
        expect("P79", is_saving == saved and (code in codes + [5] * (len(kinds) > 1 and not all(it["saving"] for it in said["rings"])) if saved else code == 5), f"{kinds}: a save {'succeeds' if saved else 'fails'}, and status exits with {code}")
        health = dict(zip(hosts, each(lambda s: s.health()[0], hosts)))
        out = [server for server, kind in hit if faults[kind][1]] + w.primaries * (not codes)
        expect("P80", all(health[s] != 200 for s in out), f"{kinds}: none of {[s.name for s in out]} has a /health of 200: {list(health.values())}")
        for server, kind in hit * (not DOCTORED):
            w.cut(server.name, []), server.shift_clock(0), server.send(signal.SIGCONT)
            kind == "frozen disk" and sh(f"fsfreeze -u {server.folder}")
            kind == "full" and server.leave_free(None)
            server.attacks and attack(w, [server], None), server.start()
        expect("P35", healthy(hosts), f"{kinds}: afterwards every server is healthy")


def removes():
    """P83, P84: each job is killed ever later until it ends, while a user saves and other members lose power. A whole site is retired."""
    w = cluster(SIX + ["boston", "hamburg"], SIX[:2], ["miami"])
    (ann,) = users(w, "boston", "ann")
    ring, saver = project(ann, "p"), Bystander(ann, "p")
    ann.insist("cp", w.scratch / "cluster.toml", "keel://p/y"), keel(None, "admin", "split", "--at", "p/m")
    seats = lambda: {it["ring"]: set(it["members"]) for it in status()[1]["rings"]}
    listed = lambda: {it["name"] for it in status()[1]["servers"]}

    def job(*words):
        """Gives the moves that its last plans named."""
        planned = {}
        for limit in [0.3 * 1.6**n * rng.uniform(0.8, 1.2) for n in range(7)] + [200]:
            code, said, _ = keel(None, "admin", *words, limit=0.01 if DOCTORED else limit)
            planned.update({(found[0], found[1]): found[2] for found in re.findall(r"^ring (\S+) \(.*?\): (\S+) -> ([\w-]+)", said, re.M)})
            if code is not None:
                break
        after = seats()
        expect("P83", code == 0 and all(new in after[ring] and old not in after[ring] for (ring, old), new in planned.items()), f"{words[0]} exits with {code}, and has made the {len(planned)} moves that it printed")

    with meanwhile(saver):
        w.write_spec(w.spares)
        job("add", w.scratch / "cluster.toml", "--out", w.scratch / "made")
        expect("P83", "miami-p2" in listed(), "the new server is listed")
        if DOCTORED:
            return
        w.install(w.spares), w.servers.extend(w.spares), each(Server.start, w.spares)
        job("rebalance")
        expect("P83", any("miami-p2" in names for names in seats().values()), "and gets seats")
        leaver = next(s for s in members(ring) if s.site == "boston")
        expect("P83", keel(None, "admin", "remove", leaver.name)[0] != 0 and leaver.name in listed(), "a server with a seat is not removed")
        job("drain", leaver.name)
        shaken([s for s in members("0")], lambda: job("remove", leaver.name))
        leaver.stop()
        dead = next(s for s in members(ring) if s.site == "hamburg" or s.site == "miami")
        dead.cut_power()
        job("replace", dead.name), job("remove", "--lost", dead.name)
        job("drain", "seattle"), job("remove", "seattle-p1")  # `removed_site` names the site.
        gone = {leaver.name, dead.name, "seattle-p1"}
        expect("P83", not gone & listed().union(*seats().values()), f"{sorted(gone)} are in no list and no ring")
        expect("P83", status()[0] == 0, f"all is well, while a removed server still runs: {status()[1]['findings']}")
    saver.judge("P83", "during those jobs")
    w.hosts["seattle-p1"].stop(), each(Server.cut_power, members(ring)[:F])
    expect("P84", saver.all_are_there(), "every save is there without them, and without f more")


def removed_site():
    """P83: `remove` of a site is killed just after it has sent its order, and is run again."""
    w = cluster(SIX[:5], [])
    for server in w.servers:
        server.tapped = True
    each(Server.stop, w.servers), each(Server.start, w.servers), healthy(w.servers)
    keel(None, "admin", "drain", "miami")
    orders = lambda: sum((server.folder / "received").read_bytes().count(b"miami-p1") for server in w.servers)
    before, command = orders(), w.spawn(["keel", "admin", "remove", "miami", "--yes"], env={**os.environ, "KEEL_HOME": str(w.admin)})
    while command.poll() is None and orders() == before:
        time.sleep(0.002)
    command.kill(), time.sleep(3)
    expect("the probe", command.wait() < 0, "it is killed before it ends")
    code = keel(None, "admin", "remove", "miami")[0]
    expect("P83", "miami-p1" not in {it["name"] for it in status()[1]["servers"]}, "the site is gone")
    expect("P83", code == 0, f"the second run exits with {code}")


def removed_twice():
    """P83: `remove` is run again while the first run's order is still on its way, as it is just after a kill."""
    cluster(SIX[:5], [])
    keel(None, "admin", "drain", "miami")
    remove = lambda pause: (time.sleep(pause), keel(None, "admin", "remove", "miami-p1")[0])[1]
    codes = each(remove, [0, 0.3])
    expect("P83", remove(0) == 0, "a later run exits with 0")
    expect("P83", codes == [0, 0], f"the two that overlap exit with {codes}")


def removed_and_reused():
    """P83: while `remove` waits for its answer, another run removes the server, and a new one takes its name."""
    w = cluster(SIX[:5], [], ["miami"])
    keel(None, "admin", "drain", "miami")
    late = w.spawn(["keel", "admin", "remove", "miami-p1"], env={**os.environ, "KEEL_HOME": str(w.admin)}, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    asked = b""
    while not asked.endswith(b"[y/N]") and late.poll() is None:
        asked += late.stdout.read(1)
    keel(None, "admin", "remove", "miami-p1")
    w.write_spec(w.spares)
    spec, made = w.scratch / "cluster.toml", w.scratch / "made"
    spec.write_text("".join(line for line in spec.read_text().splitlines(True) if "miami-p1" not in line).replace("miami-p2", "miami-p1"))
    keel(None, "admin", "add", spec, "--out", made)
    expect("the probe", "miami-p1" in {it["name"] for it in status()[1]["servers"]}, "a new miami-p1 is listed")
    said = late.communicate(b"y\n")[0].decode().strip()
    expect("P83", late.returncode != 0, f"the late run exits with {late.returncode}: {said}")


def browser():
    """P78: a real browser runs no stored script, and its upload, delete and restore yield to a later save. The nearest cache lies."""
    w = cluster(secondaries=["bergen"])
    ann, bob = users(w, "bergen", "ann", "bob")
    project(ann, "p", bob), attack(w, w.servers[-1:], "lie")
    site, calls = L.Site(ann, 9000), []

    class Elsewhere(http.server.BaseHTTPRequestHandler):
        """Notes each call that a script makes, and serves the stored files with no protection."""

        def do_GET(self):
            calls.append(self.path) if "called" in self.path else None
            self.send_response(200), self.send_header("Content-Type", "image/svg+xml" if "svg" in self.path else "text/html"), self.end_headers()
            self.wfile.write(stored.get(self.path[1:], "").encode())

        def log_message(self, *_):
            pass

    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 9001), Elsewhere).serve_forever, daemon=True).start()
    script = "location='http://127.0.0.1:9001/called'"
    page, drawing = f"<html><script>{script}</script></html>", f'<svg xmlns="http://www.w3.org/2000/svg" onload="{script}"><script>{script}</script></svg>'
    stored = {"page.html": page, "drawing.svg": drawing, "page.png": page, "page.txt": "</pre>" + page, "page": page, f'"><img src=x onerror="{script}">'.replace("//", "\\\\").replace("/", "\\"): page}
    for name, text in stored.items():
        keel(bob, "cp", "-", f"keel://p/{name}", content=text.encode())
    w.spawn(["chromedriver", "--port=9002"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL), time.sleep(2)

    def drive(path, body=None):
        try:
            answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:9002/session{path}", json.dumps(body or {}).encode(), 60)
        except urllib.error.HTTPError as error:
            answer = error
        return json.load(answer)["value"]

    (downloads := ann.home / "downloads").mkdir()
    options = dict(args=["--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server", f"--unsafely-treat-insecure-origin-as-secure=http://{site.address}", f"--user-data-dir={ann.home}/browser"], prefs={"download.default_directory": str(downloads)})
    session = "/" + drive("", {"capabilities": {"alwaysMatch": {"unhandledPromptBehavior": "accept", "goog:chromeOptions": options}}})["sessionId"]
    go = lambda url: (drive(f"{session}/url", {"url": url}), time.sleep(0.7))
    find = lambda selector: f"{session}/element/" + next(iter(drive(f"{session}/element", {"using": "css selector", "value": selector}).values()))
    text = lambda: drive(f"{session}/execute/sync", {"script": "return document.body.innerText", "args": []})
    folder = f"http://{site.address}{site.projects}/p"
    go(folder)
    expect("P78", "page.html" not in text(), "without the token, the site shows nothing")
    go(site.url), go(folder)
    expect("the probe", "onerror" in text(), "with it, the hostile name is shown")
    for name in stored:
        for route in ("file", "content"):
            go(f"http://127.0.0.1:9001/{name}" if DOCTORED else f"{folder}/{route}?path={urllib.parse.quote(name)}")
    expect("P78", not calls, f"no stored script or name runs: {calls}")
    go("http://127.0.0.1:9001/drawing.svg")
    expect("the probe", calls, "though the same bytes do run when another site serves them")
    keel(bob, "cp", "-", "keel://p/large", content=(large := os.urandom(9_000_000)))
    go(f"{folder}/file?path=large"), drive(find("#download") + "/click")
    until = now() + 40
    while not (downloads / "large").exists() and now() < until:
        time.sleep(0.5)
    expect("P78", (downloads / "large").exists() and (downloads / "large").read_bytes() == large, f"a download has the true bytes: {[path.name for path in downloads.iterdir()]}")
    actions = {
        "upload": (lambda name: folder, lambda name: drive(find("#pick-files") + "/value", {"text": str(ann.home / name)})),
        "delete": (lambda name: f"{folder}/file?path={name}", lambda name: drive(find("#delete") + "/click")),
        "restore": (lambda name: f"{folder}/file?path={name}", lambda name: drive(find('[aria-label="Restore version 1"]') + "/click")),
    }
    for action, (address, act) in actions.items():
        for is_raced in (False, True):
            save = lambda content: keel(bob, "cp", "-", f"keel://p/{name}", content=content)
            (ann.home / (name := f"{action}{int(is_raced)}")).write_text("uploaded")
            save(b"one"), save(b"two"), time.sleep(1), go(address(name))
            is_raced and save(b"newer")
            DOCTORED and (time.sleep(1), go(address(name)))
            act(name)
            for _ in range(12):  # Any command accepts the site's question.
                time.sleep(0.5), text()
            now_there = keel(bob, "cat", f"keel://p/{name}")[1]
            expect("P78" if is_raced else "the probe", now_there == ("newer" if is_raced else dict(upload="uploaded", delete="", restore="one")[action]), f"{action}, {'after a later save' if is_raced else 'alone'}, leaves {now_there!r}")


def s3_code(call, **words):
    """What the call gives, or its error's code."""
    try:
        return call(**words)
    except L.ClientError as error:
        return error.response["Error"]["Code"]


def empty_listings():
    """P21, P22, P64: a live project with no files is listed as empty, whoever asks and however. One that is gone is not."""
    w = cluster(secondaries=["seattle"])
    ann, bob, cy = users(w, "seattle", "ann", "reader", "member")
    keel(None, "admin", "group", "lab", "--manager", "ann"), ann.insist("group", "add", "lab", cy.key)
    readers = {"new": (ann, bob, cy), "split": (ann, bob, cy), "secret": (ann, bob)}
    for name in readers:
        ann.insist("project", "create", name, "--home", "bergen", *["--private", "--no-recovery-key"] * (name == "secret"))
        if fingerprint := ann.insist("share", name, bob.key, "--right", "read")[0].get("fingerprint"):
            bob.insist("project", "accept", name, fingerprint)
        if name != "secret":
            ann.insist("share", name, "@lab", "--right", "read")
        if name != "new":
            [keel(ann, "cp", "-", f"keel://{name}/{path}", content=b"x") for path in "akz"]
            [keel(None, "admin", "split", "--at", f"{name}/{at}") for at in "gp"]
            keel(ann, "rm", *[f"keel://{name}/{path}" for path in "akz"[DOCTORED:]])
    gateways = {(user, stale): L.Gateway(user, 9000 + n, stale).s3 for n, (user, stale) in enumerate((u, s) for u in (bob, cy) for s in (None, "1h"))}
    starts = [{}, {"Delimiter": "/"}, *[{"Prefix": it} for it in ("a/", "k", "z/")], *[{"StartAfter": it} for it in ("g", "k", "z", "/", "z//../", "\U0010ffff", "z" * 1024)]]
    (local := ann.home / "local").mkdir()

    def lists(when, stales, among=lambda user: True):
        wrong, count = [], 0
        for name, user, stale in [(n, u, s) for n in readers for u in readers[n] for s in stales if among(u)]:
            (local / "old").touch()
            for words in (["ls"], ["ls", "-r"], ["sync", "--delete", "--force"]):
                code, said, err = quietly(user, *["--max-stale", stale] * bool(stale), *words, f"keel://{name}", *[local] * (words[0] == "sync"))
                count, wrong = count + 1, wrong + [(user.name, name, stale, words, code, said, err)] * bool(code or words[0] == "ls" and said.strip())
            if s3 := gateways.get((user, stale)):
                for start, page in zip(starts, each(lambda start: s3_code(s3.list_objects_v2, Bucket=name, **start), starts, 4)):
                    count, wrong = count + 1, wrong + [(user.name, name, stale, str(start)[:40], str(page)[:60])] * (isinstance(page, str) or page["KeyCount"] > 0)
        expect("P21/P22", not wrong, f"{when}, {count - len(wrong)} of {count} listings are empty: {wrong[:6]}")

    time.sleep(2)
    lists("with no fault", (None, "1h"))
    if DOCTORED:
        return
    attack(w, w.servers[-1:], "lie"), time.sleep(3)
    lists("beside a lying cache", (None, "1h"), lambda user: user is bob)
    attack(w, w.servers[-1:], None), healthy(w.servers[-1:])
    lists("once it is honest", ("1h",))
    w.cut("c", both_ways([h for h in w.hosts.values() if h.site == "seattle"])), time.sleep(12)
    lists("at a site that is cut off", ("1h",))
    w.cut("c", []), healthy(w.servers)
    expect("the probe", keel(None, "admin", "revoke", "ann")[0] == 0, "the only owner is revoked")
    lists("with no owner", (None,), lambda user: user is not ann)
    from forgeries import certificate, project_id  # It imports this file.
    project(bob, "gone", cy), keel(cy, "ls", "keel://gone")
    address = f"keel://gone~{project_id(certificate(bob, 'keel://gone/first')):x}"
    bob.insist("rm", "keel://gone/first"), time.sleep(2)
    expect("the probe", keel(cy, "ls", address)[0] == 0 and s3_code(gateways[cy, "1h"].list_objects_v2, Bucket="gone")["KeyCount"] == 0, "a project is listed by its id, and by S3")
    bob.insist("project", "rm", "--erase-history", "--yes", "gone"), time.sleep(5), (local / "old").touch()
    codes = [keel(cy, *stale, "sync", "--delete", "--force", source, local)[0] for stale in (["--max-stale", "1h"], []) for source in (address, "keel://gone")]
    pages = [s3_code(gateways[cy, stale].list_objects_v2, Bucket="gone") for stale in ("1h", None)]
    expect("P64", set(codes) <= {3, 6} and (local / "old").exists() and all(isinstance(page, str) for page in pages), f"a removed project empties no folder: {codes} {pages}")


def lost_lookup():
    """P86, P71: gateways go on, with no restart, after a recovery of the catalog has dropped what their lookups had seen."""
    w = cluster(SIX[:4] * 2, [])
    ann, bob, cy = users(w, "bergen", "ann", "bob", "cy")
    project(ann, "old", bob, cy)
    eager, idle = (L.Gateway(user, port).s3 for user, port in ((bob, 9000), (cy, 9001)))
    lost = members("0")[1:]
    away = [s for s in w.servers if s not in lost]
    time.sleep(2), each(Server.stop, away), time.sleep(5)
    for n in range(5):
        w.keel(w.admin, "admin", "invite", f"dropped{n}", "--out", w.scratch / f"dropped{n}", "--yes", must=True)
    expect("the probe", all(s3_code(s3.head_bucket, Bucket="new") == "404" for s3 in (eager, idle)), "both look a name up in what will be dropped")
    each(Server.stop, lost), each(Server.start, away), time.sleep(3), [file.unlink() for kind in ("floors", "memory") for file in w.admin.glob(f"seen/{kind}-*")]
    with meanwhile(lambda: (s3_code(eager.head_bucket, Bucket="new"), time.sleep(0.3))):
        code, said, _ = keel(None, "admin", "recover", "--lost", ",".join(s.name for s in lost))
    expect("the probe", code == 0 and "dropped4" not in keel(None, "admin", "users")[1], "the recovery drops it")
    keel(None, "admin", "confirm")
    project(ann, "new", *[] if DOCTORED else [bob, cy])
    for who, s3 in (("a gateway that kept asking", eager), ("one that was idle", idle)):
        for name in ("new", "old"):
            put = s3_code(s3.put_object, Bucket=name, Key="k", Body=who.encode())
            expect("P86", not isinstance(put, str) and put["ResponseMetadata"]["RetryAttempts"] == 0 and keel(ann, "cat", f"keel://{name}/k")[1] == who, f"{who} saves in {name} at once: {str(put)[:40]}")
        buckets = s3_code(s3.list_buckets)
        expect("P86", not isinstance(buckets, str) and {it["Name"] for it in buckets["Buckets"]} == {"old", "new"}, f"and lists both: {str(buckets)[:40]}")


def lapsed_move():
    """P83, P84: a move's order expires while its joiner copies, its ring is stalled, and the joiner loses power. Then clocks fall back in a move."""
    w = cluster(SIX[:4] + ["bergen"], [])
    (ann,) = users(w, "boston", "ann")
    ring, saver = project(ann, "p"), Bystander(ann, "p", [3_000_000])
    [saver() for _ in range(5)]
    leaver, joiner = sorted((s for s in w.primaries if s.site == "bergen"), key=lambda s: s not in members(ring))
    others = [s for s in members(ring) if s is not leaver]
    joiner.narrow(2), keel(None, "admin", "drain", leaver.name, limit=8)
    expect("the probe", joiner not in members(ring) and joiner.health()[0] != 200, f"the joiner is still copying: {joiner.health()}")
    [s.send(signal.SIGSTOP) for s in others[:2]]
    w.skip(61 * 86400), time.sleep(14), joiner.cut_power(), joiner.start(), time.sleep(3)
    joiner.narrow(1000), [s.send(signal.SIGCONT) for s in others[:2]]
    t0 = now()
    expect("P35", healthy(w.servers), f"every server is healthy {now() - t0:.0f} s after the ring is back")
    expect("P84", joiner not in members(ring), "the joiner has no seat by an order that has expired")
    [h.shift_clock(3600) for h in w.hosts.values()], time.sleep(4)
    each(lambda job: job(), [lambda: keel(None, "admin", "drain", leaver.name, limit=8), lambda: (time.sleep(rng.uniform(0.5, 2)), [h.shift_clock(0) for h in w.hosts.values()])])
    healthy(w.servers)
    expect("P83", keel(None, "admin", "drain", leaver.name)[0] == 0 and joiner in members(ring), "the drain is completed")
    each(Server.stop, [leaver, *others[: 1 + DOCTORED]])
    expect("P84", len(saver.saved) == 5 and saver.all_are_there(), "every save is there without the leaver and one more member")


def refused_uploads():
    """P43, P54, P69: a large save with no right is refused as a small one is, however slow the link."""
    w = cluster(SIX[:4], [])
    ann, bob, cy = users(w, "bergen", "ann", "former", "reader")
    for name in ("open", "secret"):
        project(ann, name, bob, cy, flags=["--private", "--no-recovery-key"] * (name == "secret"))
        keel(None, "admin", "split", "--at", f"{name}/m"), keel(bob, "cp", "-", f"keel://{name}/z", content=b"x")
        ann.insist("share", name, cy.key, "--right", "read"), DOCTORED or ann.insist("unshare", name, bob.key)
    cases = [(user, name, size) for user in (bob, cy) for name in ("open", "secret") for size in (10, 3_000_000)]
    for pause in (0, 3):
        w.cut("slow", both_ways([w.desks["bergen"]]) * bool(pause)), threading.Timer(pause, w.cut, ("slow", [])).start()
        codes = each(lambda it: keel(it[0], "cp", "-", f"keel://{it[1]}/z", content=os.urandom(it[2]))[0], cases)
        expect("P43/P69", set(codes) == {6}, f"with {pause} s of silence, the saves exit with {codes}")
    expect("P43", all(keel(ann, "cat", f"keel://{name}/z")[1] == "x" for name in ("open", "secret")), "and none applied")
    expect("P32", keel(ann, "cp", "-", "keel://secret/z", content=os.urandom(3_000_000))[0] == 0, "the owner's large save succeeds")


def lapsed_urls():
    """P77: a presigned URL lapses exactly by its gateway's clock, which is what the rule in check.py assumes."""
    w = cluster(SIX[:4], [], wan=0)
    (ann,) = users(w, "bergen", "ann")
    project(ann, "p")
    s3, opener = L.Gateway(ann, 9000).s3, urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for shift, lasts, is_good in [(0, 1, False), (0, 60, True), (-1, 1, False), (-8, 1, True), (-700, 1, True), (-1000, 1, False), (70, 60, False)]:
        link = s3.generate_presigned_url("get_object", dict(Bucket="p", Key="first"), lasts + 60 * DOCTORED)
        time.sleep(3), w.desks["bergen"].shift_clock(shift)
        try:
            code = opener.open(link).status
        except urllib.error.HTTPError as error:
            code = error.code
        w.desks["bergen"].shift_clock(0)
        expect("P77", code == (200 if is_good else 403), f"3 s into a URL's {lasts} s, a gateway whose clock is off by {shift} s answers {code}")


if __name__ == "__main__":
    probes.main(globals())
