#!/usr/bin/env python3
"""One run: a cluster, users, rounds of faults and orders, and an audit. It needs root. `run.py SCENARIO SEED OUT`"""

import argparse, contextlib, itertools, json, mmap, os, random, re, signal, subprocess, sys, threading, time, traceback
from pathlib import Path

HERE = Path(__file__).resolve().parent
if not os.environ.get("CHECK_INSIDE"):
    unshare = "unshare --mount --net --pid --fork --kill-child --mount-proc".split()
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "CHECK_INSIDE": "1"})

import load as L
from readback import read_back
from world import Host, Server, World, each, now, sh

SIX = ["bergen", "boston", "hamburg", "lisbon", "miami", "seattle"]
EIGHT = SIX + ["singapore", "tokyo"]
ATTACKS = ["lie", "equivocate", "replay_old", "silent", "slow_leader", "censor", "starve", "false_busy", "false_load", "slow_feed", "slow_relay", "costly_blocks"]
FLOODS = ["silent", "junk", "requests", "user_idle", "user_frames", "user_reads"]
CRASHES = ["kill", "power", "power", "power", "pause", "cut", "cut_in", "cut_out", "cut_some", "cut_lossy", "term", "eio", "freeze", "clock"]


class Run:
    taken = set()  # The rings of `robbed` that have more than f liars. Nothing is promised of them.
    tolerated = []  # Further findings of `keel status` that a calm may have.
    settings = "scrub_bytes_per_second = 4000000\nupload_minutes = 10"

    def __init__(self, args, scratch):
        self.args, self.rng, self.f = args, random.Random(args.seed), 2 if args.big else 1
        sites, rng = EIGHT if args.big else SIX, self.rng
        twice = sites * 2 if args.scenario == "robbed" else ["boston", "hamburg"]
        self.world = w = World(args.out, scratch, sites + twice, rng.sample(sites, 4), ["lisbon"], args.wan, self.settings, thin=args.scenario == "syncfail")
        sh(f"cp -a {w.admin} {w.admin}2")  # A second profile of the administrator.
        w.note("run", **{k: str(v) if isinstance(v, Path) else v for k, v in vars(args).items()})
        homes = rng.sample(["boston", "miami", "seattle"] if args.scenario == "robbed" else sites, 3)  # New projects fill one group, so the prey's ring must be far away.
        projects = {"alpha": (self.f, homes[0]), "secret": (self.f, homes[1]), "brief": (self.f, rng.choice(homes))}
        self.prefill(homes[0])
        self.load = L.Load(w, projects, args.seed, args.pause, args.large, args.bulk, args.slow, args.deletes, args.quota, args.wide, args.more)
        self.stolen, self.intruder, self.rotations, self.added_again = None, None, [], False
        self.restores = itertools.cycle(random.Random(args.seed).sample(list(itertools.product((False, True), repeat=2)), 4))
        self.gone, self.status, self.n, self.splits, self.rotated = set(), {}, 0, 0, False
        self.rings_at_start = self.look()[1]["rings"]
        w.liars = self.victims(1, rng)  # The one primary that ever lies, or gets an old or a damaged disk.
        w.liars[0].copy_disk()
        if args.two_liars:  # Who share no ring of four. Seats then stay where they are.
            pairs = [(a, b) for a in self.victims(99, rng) for b in self.victims(99, rng) if a.site != b.site]
            w.liars = list(next(pair for pair in pairs if not any(ring["faults"] == 1 and {s.name for s in pair} <= set(ring["members"]) for ring in self.rings_at_start)))

    def prefill(self, home):
        """What the cluster gets before it has users. `home` is that of the project `alpha`."""

    # Faults

    def fault(self, kind, servers, seconds):
        """Makes the fault, waits, and undoes it."""
        w, t0 = self.world, now()
        self.n += 1
        name, others = f"cut{self.n}", [host for host in w.hosts.values() if host not in servers]
        w.note("fault_begins", kind=kind, servers=[s.name for s in servers])
        if kind in ("kill", "power", "wipe", "old", "corrupt"):
            each(Server.stop, servers)
            each({"kill": Server.stop, "power": Server.cut_power, "wipe": Server.wipe, "old": lambda s: s.restore_disk(*next(self.restores)), "corrupt": self.corrupt}[kind], servers)
        elif kind == "term":
            each(lambda s: s.stop(signal.SIGTERM), servers)
        elif kind == "pause":
            each(lambda s: s.send(signal.SIGSTOP), servers)
        elif kind == "freeze":  # The disk hangs, and the network works.
            each(lambda s: sh(f"fsfreeze -f {s.folder}"), servers)
        elif kind == "clock":  # Of one server only: clocks that jump together are beyond the promise.
            servers = servers[:1]
            servers[0].shift_clock(shift := self.rng.choice([2.5, 4, 30, 200, 4000, 86400 * 40, 86400 * 400]) * self.rng.choice([1, 1, -1]))
            w.note("clock", server=servers[0].name, shift=shift)
        elif kind == "syncfail":
            for s in servers:
                s.may_stop = True
                s.fail_writes(True)
            while now() < t0 + 8 and any(s.process for s in servers):
                time.sleep(0.1)
            w.note("syncs_failed", stopped=[s.name for s in servers if not s.process])
        elif kind in ("eio", "full"):
            for s in servers:
                s.may_stop = True
                s.fail_disk() if kind == "eio" else sh(f"fallocate -l 7G {s.folder}/filler; dd if=/dev/zero of={s.folder}/filler2 bs=4k count=2000", check=False, stderr=subprocess.DEVNULL)
        else:
            out, into = [(a, b) for a in servers for b in others], [(b, a) for a in servers for b in others]
            some = self.rng.sample(others, len(others) // 2)
            some = [pair for pair in out + into if pair[0] in some or pair[1] in some]
            w.cut(name, {"cut_in": into, "cut_out": out, "cut_some": some}.get(kind, out + into), "lossy" if kind == "cut_lossy" else "cut")
        time.sleep(seconds)
        if kind.startswith("cut"):
            w.cut(name, [])
        elif kind in ("freeze", "clock"):
            each(lambda s: s.shift_clock(0) if kind == "clock" else sh(f"fsfreeze -u {s.folder}"), servers)
        else:
            for s in servers:
                if kind == "eio":
                    s.stop()
                    s.remount()
                elif kind == "syncfail":  # It starts again with the same page cache, unless ext4 has given up too.
                    s.fail_writes(False)
                    time.sleep(0.6)
                    if sh(f"touch {s.folder}/writable && sync {s.folder}/writable", check=False, stderr=subprocess.DEVNULL).returncode:
                        s.stop()
                        s.remount()
                        w.note("remounted", server=s.name)
                elif kind == "full":
                    sh(f"rm -f {s.folder}/filler {s.folder}/filler2; sync -f {s.folder}")
                    time.sleep(0.6)
                s.may_stop = False
                if s.name not in self.gone and hasattr(s, "primary"):
                    s.send(signal.SIGCONT) if kind == "pause" else s.start()
        w.record.add({"op": "fault", "kind": kind, "servers": [s.name for s in servers], "t0": t0, "t1": now()})

    def corrupt(self, server):
        server.damaged = True
        files = [path for path in server.data.rglob("*") if path.is_file() and path.stat().st_size]
        hit = self.rng.sample(files, min(len(files), self.rng.choice([1, 1, 2, 5])))
        how = self.rng.choice(["flip", "flip", "truncate", "remove"])
        self.world.note("damage", server=server.name, how=how, files=[str(path.relative_to(server.data)) for path in hit])
        for path in hit:
            if how == "remove":
                path.unlink()
                continue
            with open(path, "r+b") as file:
                used = max(1, len(file.read(64 << 20).rstrip(b"\0")))
                if how == "truncate":
                    file.truncate(self.rng.randrange(used))
                for at in [self.rng.randrange(used) for _ in range(self.rng.choice([1, 3, 50]) * (how == "flip"))]:
                    file.seek(at)
                    byte = file.read(1)[0]
                    file.seek(at)
                    file.write(bytes([byte ^ 0x55]))
        sh(f"sync -f {server.folder}")

    def live(self, primary=True):
        return [s for s in self.world.servers if s.primary == primary and s.name not in self.gone]

    def victims(self, count, rng, but=()):
        """Mostly members and leaders of the rings that have data."""
        weight = {s.name: 1 for s in self.world.servers}
        for ring in self.status.get("rings", []):
            if ring["claimed"]["bytes"] or ring["ring"] == "0":
                for name in ring["members"] + [ring["leader"]] * 2 * bool(ring["leader"]):
                    weight[name] += 1
        pool = [s for s in self.live() if s not in but]
        return sorted(pool, key=lambda s: -(rng.random() ** (1 / weight[s.name])))[:count]

    def lie(self, servers, seconds, kinds=ATTACKS):
        """The servers restart with an adversary inside, who tries one attack after another."""
        t, plan = now(), []
        while t < now() + seconds - 1:
            plan.append((self.rng.choice(kinds), t, t := min(now() + seconds, t + self.rng.uniform(4, 10))))
        for s in servers:
            s.attacks = plan
            s.stop()
            s.start()
        self.world.record.add({"op": "fault", "kind": "lie", "servers": [s.name for s in servers], "attacks": [kind for kind, _, _ in plan], "t0": now(), "t1": t})

    def side_faults(self, until):
        """Secondaries and gateways may do anything."""
        rng = random.Random(self.rng.random())
        while now() < until - 2 and self.live(False):
            time.sleep(rng.uniform(0.5, 3))
            if rng.random() < 0.3:
                t0 = now()
                rng.choice(self.load.gateways).restart()
                self.world.record.add({"op": "fault", "kind": "gateway", "servers": [], "t0": t0, "t1": now()})
            else:
                self.fault(rng.choice(["kill", "power", "power", "wipe", "pause", "cut", "corrupt"]), [rng.choice(self.live(False))], rng.uniform(0, 2))

    # Orders

    def order(self, *words, interrupt=None, limit=150, tries=1, second=False):
        for _ in range(tries):
            t0 = now()
            code, out, err = self.world.keel(f"{self.world.admin}{'2' * second}", "admin", *words, "--yes", limit=interrupt or limit)
            self.world.record.add({"op": "order", "words": list(map(str, words)), "exit": code, "interrupted": bool(interrupt) and code is None, "out": out[-12000:], "err": err[-2500:], "t0": t0, "t1": now()})
            if words[0] == "rotate":  # `status` reports one that was cut short, until another has ended.
                self.tolerated = ["a change of administrators is not finished"] * (code != 0)
            if "which is kept beside your key" in err and self.order("rotate", "--threshold", 1, self.world.admin_key):
                return self.order(*words, interrupt=interrupt, limit=limit, tries=tries, second=second)  # One was signed and cut short.
            if code == 0 or "one half would have no keys" in err:
                return True
            time.sleep(1)
        return False

    def fence(self):
        """`recover` first waits for a minute if the lost servers are some ring's quorum."""
        return 60 * any(len(self.gone & set(ring["members"])) > 2 * ring["faults"] for ring in self.status["rings"])

    def allow_splits(self):
        each(lambda project: self.load.owner.insist("project", "set", project, "--split-by-name", "yes"), self.load.projects)

    def split_words(self, rng):
        self.splits += 1
        loaded = [ring["ring"] for ring in self.status["rings"] if ring["claimed"]["bytes"] > 20000 and ring["ring"] != "0"]
        if self.args.bulk and rng.random() < 0.4:
            return ["split", "--at", f"bulk/{rng.choice(L.FOLDERS)}/{rng.randrange(self.args.bulk):04}"]
        if self.args.quota and rng.random() < 0.5:
            return ["split", "--at", f"capped/{rng.choice('bcdefghijklmnopqrstuvwxy')}"]
        if loaded and rng.random() < 0.25 and not self.args.wide and not self.stolen:
            return ["split", rng.choice(loaded)]
        return ["split", "--at", f"{rng.choice(list(self.load.projects))}/{rng.choice([*'bcdefghijklmnopqrstuvw', 'sync/f', 'h/m2'])}"]

    def add(self, administrators):
        """The file must name the present administrators, and a `rotate` that failed may or may not have changed them."""
        w = self.world
        w.administrators = administrators
        w.write_spec(w.spares)
        return self.order("add", w.scratch / "cluster.toml", "--out", w.scratch / "made", tries=6)

    def operate(self, until):
        """An order that failed or was interrupted is left in `self.undone`, and run again once all is calm."""
        rng, w = random.Random(self.rng.random()), self.world
        while now() < until:
            time.sleep(rng.uniform(0, 2))
            what = rng.choice(["split"] * (2 if self.splits < self.args.splits else 0) + ["drain", "drain", "rebalance", "add"])
            if (self.args.two_liars or self.stolen) and what != "split":
                continue
            if what == "add":
                if w.spares:
                    if any(self.add(keys) for keys in [*self.rotations[::-1], [w.admin_key]]):
                        w.install(w.spares)
                        w.servers += w.spares
                        each(Server.start, w.spares)
                    w.spares = []
                continue
            words = self.split_words(rng) if what == "split" else ["rebalance"] if what == "rebalance" else ["drain", self.victims(1, rng)[0].name]
            limit = rng.uniform(0.3, 5) if rng.random() < 0.2 else max(1, until - now())
            if not self.order(*words, interrupt=limit) and what != "split":
                self.undone = words
                if rng.random() < 0.5:
                    return

    # Calm

    def look(self):
        t0 = now()
        code, out, err = self.world.keel(self.world.admin, "status", limit=90)
        status = (L.objects(out) or [{}])[-1]
        self.status = status if status.get("rings") else self.status
        self.world.record.add({"op": "status", "exit": code, "status": status, "err": err[-500:], "t0": t0, "t1": now()})
        return code, status

    def calm(self, why, patience=100):
        """With no fault left and no order, every ring must save, and every server catch up."""
        t0, expected = now(), ["caught lying", "run `keel admin announce`", "run `keel admin rebalance`", "run `keel admin balance set`", *self.tolerated, *[f"{name} " for name in self.gone]]
        while True:
            code, status = self.look()
            left = [f"{f['text']} {f['rings']}" for f in status.get("findings", []) if (f["severity"] != "fine" or "votes, and" in f["text"]) and not any(e in f["text"] for e in expected) and not (f["rings"] and self.taken.issuperset(f["rings"]))]
            servers = self.live() + self.live(False)
            left += [f"{s.name} /health {answer}" for s, answer in zip(servers, each(Server.health, servers)) if answer[0] != 200 and not self.is_known(s, answer[1], status)]
            if not self.added_again and any("run `keel admin add` again" in text for text in left):  # It ran while the catalog had no quorum.
                self.added_again = True
                self.world.note("repeated", words=["add"], ok=self.order("add", self.world.scratch / "cluster.toml", "--out", self.world.scratch / "made", tries=3))
            left += [f"status exits with {code}"] * (code not in (0, 8, *[5] * bool(self.stolen)))
            if not left or now() > t0 + patience:
                self.world.record.add({"op": "calm", "why": why, "ok": not left, "left": left, "t0": t0, "t1": now()})
                if left:
                    self.autopsy()
                    raise Stuck()
                return
            time.sleep(1)

    def owe_answers(self, after: float = 10) -> None:
        """The faults have ended. Answers are owed from so many seconds on (P34), even if the calm comes later."""
        self.world.record.add({"op": "owed_again", "t0": now(), "t1": now() + after})

    def is_known(self, server, troubles, status):
        """A joiner whose order predates a change of administrators waits for good. It is noted, and the run goes on."""
        if self.stolen and troubles and all(line.startswith(tuple(f"ring {ring}:" for ring in self.taken)) for line in troubles.splitlines()):
            return True  # Nothing is promised of a ring that is taken over.
        joining = {ring for f in status.get("findings", []) if f["text"].startswith(f"{server.name} is joining, and is ready") for ring in f["rings"]}
        known = self.rotated and all(any(line == f"ring {ring}: not voting: AwaitingEpoch" for ring in joining) for line in troubles.splitlines())
        if known:
            self.world.note("stranded_joiner", server=server.name, troubles=troubles)
        return known

    def autopsy(self):
        w = self.world
        sh(f"{' '.join(w.servers[0].shim)} KEEL_HOME={w.admin} keel status > {w.out}/stuck-status.txt 2>&1", check=False)
        for s in w.servers:
            sh(f"curl -s -m 3 --noproxy '*' http://{s.ip}:7401/metrics > {w.out}/logs/{s.name}.metrics; find {s.data} -type f -printf '%s %p\\n' > {w.out}/logs/{s.name}.files", check=False)
        if self.args.hold:
            print(f"held for {self.args.hold} s; scratch is {w.scratch}", flush=True)
            self.load.running = False
            (w.out / "held").write_text(str(w.scratch))
            until = now() + self.args.hold
            while now() < until and (w.out / "held").exists():
                time.sleep(1)

    def finish_orders(self):
        if self.undone:
            ok = self.order(*self.undone, tries=3)
            self.world.note("repeated", words=self.undone, ok=ok)
            self.undone = None
            if not ok:
                self.autopsy()
                raise Stuck()

    def together(self, *jobs):
        def guarded(job):
            try:
                job()
            except Exception:
                self.world.note("recorder_error", error=traceback.format_exc()[-900:])

        each(guarded, jobs)

    # Scenarios. Each is one round.

    def gentle(self, seconds=22):
        """Never more than f primaries are faulty, so every request is owed an answer."""
        w, rng, until = self.world, self.rng, now() + seconds
        w.liars = w.liars or self.victims(1, rng)
        chosen = self.victims(self.f, rng, but=w.liars)
        jobs = []
        if rng.random() < 0.5 or self.args.two_liars:
            self.lie(w.liars, seconds)
            chosen = chosen[len(w.liars) :]
        if rng.random() < 0.5 and self.live(False):
            self.lie(rng.sample(self.live(False), 2), seconds, ["lie", "replay_old", "silent", "slow_feed"])

        def torment(server, may_lose):
            own = random.Random(rng.random())
            while now() < until - 1:
                time.sleep(own.uniform(0, 3))
                self.fault(own.choice(CRASHES + ["wipe", "full"] * may_lose), [server], min(own.choice([own.uniform(0, 6), own.uniform(0, 6), 18]), max(0, until - now())))

        w.record.add({"op": "within_f", "servers": [s.name for s in chosen], "t0": now(), "t1": until})
        jobs += [lambda s=s: torment(s, s is chosen[0]) for s in chosen]
        self.together(lambda: self.operate(until), lambda: self.side_faults(until), *jobs)
        time.sleep(max(0, until - now()))
        self.calm("gentle")
        self.finish_orders()

    def harsh(self, seconds=20, orders=True):
        """Any number crash, lose power or are cut off. One may lie or lose its disk."""
        w, rng, until = self.world, self.rng, now() + seconds
        w.record.add({"op": "beyond_f", "t0": now(), "t1": until})
        special = rng.choice(["none", "lie", "wipe", "wipe", "old", "corrupt"] if not self.args.only else self.args.only.split(","))
        if special in ("lie", "old", "corrupt"):  # Each of these may count as a fault, so it is always the same server.
            w.liars = w.liars or self.victims(1, rng)
        if special == "lie":
            self.lie(w.liars, seconds)
        one = w.liars if special in ("old", "corrupt") else self.victims(1, rng)
        if special == "old" and not (one[0].folder / "old").exists():
            one[0].copy_disk()
        busy, lock, wrong_clock = set(), threading.Lock(), threading.Lock()

        def hit(kind, servers, seconds):
            with lock:
                servers = [s for s in servers if s not in busy]
                busy.update(servers)
            if servers:
                self.fault(kind, servers, seconds)
            with lock:
                busy.difference_update(servers)
            return bool(servers)

        def torment():
            own = random.Random(rng.random())
            while now() < until - 2:
                time.sleep(own.uniform(0.2, 4))
                kind, count = own.choice(CRASHES + ["full"]), own.choice([1, 1, 1, 2, 2, 3, 99])
                servers = self.victims(count, own)
                if kind.startswith("cut") and own.random() < 0.5:  # Whole sites, with their users.
                    sites = {s.site for s in servers[:3]}
                    return_after = own.uniform(1, 6)
                    self.fault(kind, [host for host in w.hosts.values() if host.site in sites], return_after)
                elif kind == "clock":
                    with wrong_clock:
                        hit(kind, servers[:1], own.uniform(1, 6))
                else:
                    hit(kind, servers, own.choice([0, 0, 0.5, 1, 3, 5]))

        def skip():
            if self.args.ages and special != "lie":
                time.sleep(rng.uniform(2, seconds - 2))
                w.skip(rng.choice([330, 700, 3700]))

        def desks():
            """Users' machines are paused, or have wrong clocks."""
            own = random.Random(rng.random())
            while self.args.desks and now() < until - 3:
                desk, t0 = w.desks[own.choice(self.load.users).site], now()
                pids = subprocess.run(["ip", "netns", "pids", desk.name], capture_output=True).stdout.split() * (own.random() < 0.4)
                shift = 0 if pids else own.choice([4, 70, 200, 700, 90_000]) * own.choice([1, -1])
                for number, error in ((signal.SIGSTOP, shift), (signal.SIGCONT, 0)):
                    desk.shift_clock(error)
                    for pid in pids:
                        with contextlib.suppress(ProcessLookupError):
                            os.kill(int(pid), number)
                    time.sleep(min(own.uniform(1, 7), max(0, until - now())) if number == signal.SIGSTOP else 0)
                w.record.add({"op": "fault", "kind": "desk paused" if pids else "desk clock", "servers": [desk.name], "shift": shift, "t0": t0, "t1": now()})

        def lose_disk():
            time.sleep(rng.uniform(2, seconds - 6))
            while special in ("wipe", "old", "corrupt") and not hit(special, one, rng.choice([0, 2])):
                time.sleep(0.2)
            for _ in range(rng.randint(0, 3)):  # And loses power while it refills.
                time.sleep(rng.uniform(0.2, 1.5))
                hit("power", one, 0)

        self.together(lambda: orders and self.operate(until), lambda: self.side_faults(until), torment, torment, lose_disk, skip, desks)
        time.sleep(max(0, until - now()))
        self.calm("harsh")
        if rng.random() < 0.3:
            w.liars[0].copy_disk()
        self.finish_orders()

    def rolling(self):
        """As operations.md says: SIGTERM, start, and wait for /health."""
        w = self.world
        line = {"op": "within_f", "servers": [], "t0": now()}
        until = now() + 25

        def roll():
            for server in self.rng.sample(w.servers, len(w.servers)):
                self.fault("term", [server], 0)
                t0 = now()
                while server.health()[0] != 200 and now() < t0 + 60:
                    time.sleep(0.2)

        self.together(roll, lambda: self.operate(until))
        w.record.add({**line, "t1": now()})
        self.calm("rolling")
        self.finish_orders()

    def disaster(self):
        """A site and f more primaries are destroyed, in the middle of splits or moves. Then `keel admin recover`."""
        w, rng = self.world, self.rng
        time.sleep(rng.uniform(2, 5))
        self.look()
        order = self.victims(99, rng)
        site = order[0].site
        more = [s for s in order if s.site != site]
        w.liars = w.liars or more[:1]
        liar = w.liars[0] if rng.random() < 0.3 and w.liars[0].site != site else None
        more = ([liar] if liar else []) + [s for s in more if s is not liar]
        more, dead = more[: self.f], [s for s in w.servers if s.site == site]
        if liar:
            self.lie([liar], 12, ["lie", "equivocate", "replay_old", "silent", "starve"])
            time.sleep(3)
        dead += [s for s in more if s is not liar]
        during = rng.choice(["split", "split", "split", "drain", "drain", "wipe", "nothing"] if not self.args.only else self.args.only.split(","))
        jobs, delay = [], 0
        behind = [s for s in self.victims(99, rng) if s not in dead + more][: rng.choice([1, 1, 2])] * self.args.rough
        if behind:  # Some survivors have been away, and are back only after the disaster.
            w.record.add({"op": "beyond_f", "t0": now(), "t1": now()})
            how = rng.choice(["power", "cut", "pause"])
            w.note("fault_begins", kind=f"behind by {how}", servers=[s.name for s in behind])
            each(Server.cut_power, behind) if how == "power" else [s.send(signal.SIGSTOP) for s in behind] if how == "pause" else w.cut("behind", [pair for a in behind for b in w.hosts.values() for pair in ((a, b), (b, a))])
            time.sleep(rng.choice([0, 1, 5, 20]))
        if during == "split":
            names = [f"{p}/{rng.choice('bcdefghijklmnopqrstuvw')}{rng.choice(['', '/', '/s'])}" for p in self.load.projects]
            jobs = [lambda name=name: (time.sleep(rng.uniform(0, 0.25)), self.order("split", "--at", name, interrupt=3)) for name in names]
            delay = rng.choice([None, None, rng.uniform(1.5, 2.1) if w.wan else rng.uniform(1, 1.3)])
        elif during == "drain":
            jobs, delay = [lambda: self.order("drain", self.victims(1, rng)[0].name, interrupt=6)], rng.uniform(0.8, 4)
        elif during == "wipe":  # One of the f is in the middle of getting a new key.
            jobs, delay = [lambda: self.fault("wipe", [more[-1]], 0)] * (more[-1] is not liar), rng.uniform(1.5, 4)
        t0 = now()

        def strike():
            time.sleep(delay or 0)
            logs, until = [open(s.log) for s in self.live()], now() + 3
            for log in logs:
                log.seek(0, 2)
            while delay is None and now() < until and not any("split_off" in log.read() for log in logs):  # Until the first member has the certificate.
                time.sleep(0.001)
            shaken = [s for s in self.live() if s is not liar] * (rng.random() < (0.7 if delay is None else 0.3) and not self.args.steady)
            for s in dead + shaken:
                s.send(signal.SIGSTOP)
            self.gone |= {s.name for s in dead + more}
            w.note("fault_begins", kind="destroy", servers=sorted(self.gone), during=during, liar=liar and liar.name)
            w.cut("fire", [(a, b) for a in dead for b in w.hosts.values()])
            each(Server.stop, dead)
            each(Server.cut_power, dead)
            w.cut("fire", [])
            if shaken:
                self.fault("power", [s for s in shaken if s not in dead + more], 0)

        self.together(strike, *jobs)
        w.cut("behind", [])
        each(lambda s: (s.send(signal.SIGCONT), s.start()), behind)
        lost = ",".join([site] + [s.name for s in more])
        if liar:  # It withholds its votes for good, or is switched off.
            liar.attacks = [("silent", now(), now() + 10**6)]
            liar.stop()
            rng.random() < 0.5 and liar.start()
        time.sleep(rng.uniform(0, 3))
        for _ in range(rng.choice([0, 0, 1, 2])):
            shake = lambda: (time.sleep(rng.uniform(1, 4)), rng.random() < 0.5 and not self.args.steady and self.fault(rng.choice(["power", "kill"]), self.victims(rng.choice([1, 2, 99]), rng), 0))
            self.together(lambda: self.order("recover", "--lost", lost, interrupt=rng.uniform(1.5, 10)), shake)
        if self.args.twice:
            self.together(*[lambda second=second: (time.sleep(rng.uniform(0, 3)), self.order("recover", "--lost", lost, interrupt=rng.choice([rng.uniform(2, 12), 40]), second=second)) for second in (False, True)])
        ok = self.order("recover", "--lost", lost, tries=2, limit=70 + self.fence())
        w.record.add({"op": "beyond_f", "t0": t0, "t1": now()})
        w.note("repeated", words=["recover", lost], ok=ok)
        if not ok:
            self.autopsy()
            raise Stuck()
        self.calm("recovered")
        time.sleep(3)
        # The machines come back with empty disks, as in the runbook, or turn up with all that they had.
        wiped = [s for s in {*dead, *more} if rng.random() < 0.5]
        w.note("return", wiped=[s.name for s in wiped])
        for s in dead + more:
            s.attacks = []
            s.wipe() if s in wiped else s.stop()
            s.start()
        self.gone.clear()
        time.sleep(2)
        self.calm("returned")
        self.undone = ["rebalance"]
        self.finish_orders()
        self.calm("rebalanced")

    def balanced(self):
        """Under a brisk policy: faults, and now and then a primary that is away for longer than `--replace-after`."""
        w, rng = self.world, self.rng
        self.order("balance", "set", "--split-by-name", "yes", "--larger-than", rng.choice(["3MB", "8MB"]), "--most-rings", len(self.rings_at_start) + self.args.splits, "--rest", "10s", "--replace-after", "10s", "--period", "2s", tries=3)
        if rng.random() < 0.5:
            return self.harsh(orders=False)
        away = self.victims(1, rng)
        w.record.add({"op": "within_f", "servers": [away[0].name], "t0": now(), "t1": now() + 25})
        self.together(lambda: self.fault(rng.choice(["kill", "power", "cut", "pause", "wipe"]), away, rng.uniform(14, 25)), lambda: self.side_faults(now() + 20))
        self.calm("balanced")

    def absence(self):
        """A primary and a secondary are away while rings split and move, and the administrators change."""
        w, rng = self.world, self.rng
        away = self.victims(1, rng) + [rng.choice(self.live(False))]
        how = rng.choice(["power", "power", "cut"])
        self.gone |= {s.name for s in away}
        t0 = now()
        each(Server.cut_power, away) if how == "power" else w.cut("away", [pair for a in away for b in w.hosts.values() for pair in ((a, b), (b, a))])
        for _ in range(rng.randint(3, 7)):
            self.look()
            what = rng.choice(["split", "split", "drain", "drain", "rebalance", "replace", "rotate"])
            if what == "rotate":
                self.rotated = True
                words = ["rotate", "--threshold", 1, w.admin_key]
                self.rotations.append(words[3:])
            else:
                words = self.split_words(rng) if what == "split" else ["drain", self.victims(1, rng)[0].name] if what == "drain" else ["replace", away[0].name] if what == "replace" else ["rebalance"]
            self.order(*words, limit=30)
            if self.args.ages and rng.random() < 0.3:
                w.record.add({"op": "beyond_f", "t0": now(), "t1": now()})
                w.skip(rng.choice([700, 3700, 90_000]))
        self.gone.clear()
        each(Server.start, away)
        w.cut("away", [])
        w.record.add({"op": "fault", "kind": f"away by {how}", "servers": [s.name for s in away], "t0": t0, "t1": now()})
        self.calm("absence")
        self.undone = ["rebalance"]
        self.finish_orders()
        self.calm("rebalanced")

    def rotates(self):
        """A change of administrators is cut short, beside a fault and a split, and is never run again."""
        w, rng = self.world, self.rng
        keys = [w.admin_key]
        split, limit = self.split_words(rng), rng.uniform(0.3, 3)
        self.together(lambda: self.order("rotate", "--threshold", 1, *keys, interrupt=limit), lambda: self.order(*split, interrupt=5, second=True), lambda: self.fault(rng.choice(["kill", "power", "pause", "cut"]), self.victims(self.f, rng), rng.uniform(1, 6)))
        self.calm("rotates")

    def rewipe(self):
        """Every primary loses its disk in turn. The next goes as soon as `keel status` and /health say that all is well."""
        w, until = self.world, now() + 15
        self.operate(until)
        self.finish_orders()
        self.order("announce")
        for server in self.victims(99, self.rng):
            self.fault("wipe", [server], 0)
            t0 = now()
            while now() < t0 + 100 and not (server.health()[0] == 200 and self.look()[0] == 0):
                time.sleep(0.1)
            w.record.add({"op": "readmitted", "server": server.name, "t0": t0, "t1": now()})
            if now() > t0 + 100:
                break
        self.calm("rewipe")

    def clocks(self, seconds=16):
        """Most primaries' clocks, or all servers', are wrong together while orders run. Some restart meanwhile."""
        w, rng, until = self.world, self.rng, now() + seconds
        w.record.add({"op": "beyond_f", "t0": now(), "t1": until})
        servers = rng.choice([self.live(), self.live() + self.live(False), self.victims(6, rng)])
        shift = rng.choice([4, 30, 200, 4000, 86400 * 40, 86400 * 400]) * rng.choice([1, 1, 1, -1]) * rng.uniform(1, 2)

        def jump():
            time.sleep(rng.uniform(0, 3))
            t0 = now()
            each(lambda s: s.shift_clock(shift), servers)
            if abs(shift) > 86400 and rng.random() < 0.7:  # They then certify it. After a small error the runbook has them wait it out.
                self.fault(rng.choice(["kill", "power"]), servers, 0)
            time.sleep(max(0, until - now()))
            each(lambda s: s.shift_clock(0), servers)
            w.record.add({"op": "fault", "kind": "clocks", "servers": [s.name for s in servers], "shift": shift, "t0": t0, "t1": now()})

        self.together(jump, lambda: self.operate(until))
        self.owe_answers()
        self.calm("clocks")
        self.finish_orders()
        time.sleep(5)

    def slow_clock(self):
        """A leader's clock is slow, but within 3 s. Its rings must save, and take new members, meanwhile."""
        w, rng, t0 = self.world, self.rng, now()
        self.look()
        ring = rng.choice([ring for ring in self.status["rings"] if ring["claimed"]["bytes"] and ring["leader"]])
        leader, words = w.hosts[ring["leader"]], ["drain", rng.choice([name for name in ring["members"] if name != ring["leader"]])]
        leader.shift_clock(-rng.uniform(1.8, 2.8))
        w.note("repeated", words=words, ok=self.order(*words))
        leader.shift_clock(0)
        w.record.add({"op": "fault", "kind": "slow clock", "servers": [leader.name], "t0": t0, "t1": now()})
        self.undone = ["rebalance"]
        self.finish_orders()
        self.calm("slow clock")

    def syncfail(self):
        """Syncs fail at some primaries, which stop, and start again over the pages that were never written."""
        if (count := self.rng.choice([1, 1, 2, 3])) > self.f:
            self.world.record.add({"op": "beyond_f", "t0": now(), "t1": now()})
        self.fault("syncfail", self.victims(count, self.rng), self.rng.uniform(0, 2))
        self.owe_answers()
        self.calm("syncfail")
        time.sleep(3)

    def full(self, seconds=30):
        """A primary's disk stays nearly full, while it restarts or copies its rings again, and seats move. It must stay up."""
        w, rng, until, t0 = self.world, self.rng, now() + seconds, now()
        (server,), megabytes = self.victims(1, rng), rng.choice([620, 400, 160, 100, 40])  # Its reserve is a tenth of 6 GB.
        if wiped := rng.random() < 0.4:
            server.wipe()
        server.leave_free(megabytes)
        server.start()
        w.note("fault_begins", kind="nearly full", servers=[server.name], megabytes=megabytes, wiped=wiped)
        restart = lambda: (time.sleep(rng.uniform(3, seconds - 8)), self.fault(rng.choice(["power", "term"]), [server], 0))
        self.together(lambda: self.operate(until), restart)
        time.sleep(max(0, until - now()))
        left = server.free()
        server.leave_free(None)
        w.record.add({"op": "fault", "kind": "nearly full", "servers": [server.name], "megabytes": megabytes, "left": left, "t0": t0, "t1": now()})
        self.calm("full")
        self.finish_orders()

    def floods(self, seconds=20):
        """One stranger or one user floods every server. Everyone else is owed an answer, the operator too."""
        w, t0 = self.world, now()
        if not self.intruder:
            self.intruder, self.flooder = Host(w, "intruder", None), L.User(w, "flooder", w.sites[0]).enrol()
            self.kinds = itertools.cycle(self.args.only.split(",") if self.args.only else self.rng.sample(FLOODS, len(FLOODS)))
        kind, targets = next(self.kinds), [self.live()[0::2], self.live()[1::2], self.live(False)]
        with open(w.scratch / "dots", "w") as dots, open(w.out / "flood.txt", "a") as log:
            floods = [w.spawn([*self.intruder.enter, sys.executable, "-B", HERE / "flood.py", kind, self.flooder.profile / "user.key", *[s.ip for s in some]], stdout=dots, stderr=log) for some in targets]
        time.sleep(seconds / 2)
        words = self.rng.choice([self.split_words(self.rng), ["drain", self.victims(1, self.rng)[0].name]])
        w.note("repeated", words=words, ok=self.order(*words))
        time.sleep(max(0, t0 + seconds - now()))
        for flood in floods:
            flood.kill()
        w.record.add({"op": "fault", "kind": f"flood {kind}", "servers": [], "connections": (w.scratch / "dots").stat().st_size, "t0": t0, "t1": now()})
        self.calm("floods")

    def bursts(self):
        """Behind narrow links, all servers pause or a burst of saves comes."""
        w, rng, t0 = self.world, self.rng, now()
        if not self.intruder:
            self.intruder = L.User(w, "burster", w.sites[0]).enrol()
            self.intruder.insist("project", "create", "burst", "--faults", self.f, "--home", self.load.projects["alpha"][1])
            (self.intruder.home / "burst").mkdir()
            for n in range(3000):
                (self.intruder.home / "burst" / str(n)).write_bytes(os.urandom(rng.choice([500, 3000, 20_000])))
            each(lambda s: s.narrow(80), w.primaries)
        w.record.add({"op": "beyond_f", "t0": now(), "t1": now()})
        if rng.random() < 0.5:
            self.fault("pause", w.servers, rng.choice([2, 5, 10]))
            self.owe_answers()
        else:
            each(lambda site: w.keel(self.intruder.profile, "cp", "-r", self.intruder.home / "burst", f"keel://burst/{os.urandom(4).hex()}", site=site, limit=8), w.sites * 3)
            w.record.add({"op": "fault", "kind": "burst", "servers": [], "t0": t0, "t1": now()})
            self.owe_answers(after=0)
        time.sleep(15)
        self.calm("bursts")
        time.sleep(10)

    def outage(self):
        """Every server is off for minutes or days, perhaps in the middle of an order."""
        w, rng = self.world, self.rng
        w.record.add({"op": "beyond_f", "t0": now(), "t1": now()})
        power = lambda: (time.sleep(4), self.fault("power", w.servers, 5))
        self.together(lambda: self.operate(now() + 8), power, lambda: (time.sleep(8), w.skip(rng.choice([300, 500, 4000, 90_000, 260_000]))))
        self.owe_answers()
        self.calm("outage")
        self.finish_orders()
        time.sleep(8)

    def robbed(self, seconds=22):
        """A quorum of one ring lie together. No other ring that is in use has more than one of them."""
        w, owner, until = self.world, self.load.owner, now() + seconds
        ring_of = lambda project: owner.insist("cp", w.scratch / "cluster.toml", f"keel://{project}/first")[-1]["certificate"]["ring"]
        for n in range(0 if self.stolen else 40):
            members = {ring["ring"]: set(ring["members"]) for ring in self.status["rings"]}
            used = used if n else {"0", *[owner.put((p, "first"), L.make(p, 100))["cert"]["ring"] for p in self.load.projects]}
            owner.insist("project", "create", f"prey{n}", "--faults", 1, "--home", w.sites[n % len(w.sites)])
            ring = ring_of(f"prey{n}")
            if three := next((three for three in itertools.combinations(sorted(members[ring]), 3) if all(len(members[other] & set(three)) <= 1 for other in used)), None):
                self.stolen, self.prey, w.liars = ring, f"prey{n}", [w.hosts[name] for name in three]
                self.taken = {it["ring"] for it in self.status["rings"] if len(members[it["ring"]] & set(three)) > it["faults"]}
                sh(f"cp -a {owner.profile} {w.scratch}/prey")
                w.note("stolen", ring=ring, servers=three)
                break
        if not self.stolen:
            raise RuntimeError("no ring can be robbed without another that is in use")
        self.lie(w.liars, seconds, ["equivocate", "equivocate", "lie", "replay_old"])

        def use(site):
            while now() < until:
                w.keel(w.scratch / "prey", "--timeout", 2, "--site", site, "cp", "-", f"keel://{self.prey}/a", content=os.urandom(100), site=site)

        self.together(lambda: self.operate(until), lambda: self.side_faults(until), *[lambda site=site: use(site) for site in w.sites[:3]])
        self.calm("robbed")

    def age(self):
        """Minutes or days pass. Only then do leases end, so that the collector decides what stays."""
        self.world.record.add({"op": "beyond_f", "t0": now(), "t1": now()})
        self.world.skip(self.rng.choice([330, 700, 3700, 3700, 90_000, 180_000]))
        self.calm("aged")

    def mixed(self):
        self.rng.choice([self.gentle, self.harsh, self.harsh, self.disaster, self.rolling, self.absence])()

    # The end

    def audit(self):
        w, load = self.world, self.load
        if self.args.scenario == "balanced":
            self.order("balance", "pause", tries=3)
        for user in load.users:
            each(user.settle, user.unsettled)
        # Which ring has each file in the end, and whether each of those rings saves.
        each(lambda file: load.owner.put(file, L.make(file[0], 100), last=True), [(p, path) for p in load.projects for path in L.REGISTERS])
        if self.args.bulk:
            each(lambda folder: load.owner.done({"op": "ring_of", "t0": now(), "t1": now(), "folder": folder, "rings": [it["certificate"]["ring"] for it in load.owner.insist("verify", "-r", f"keel://bulk/{folder}")[0]["rings"]]}), L.FOLDERS)
        self.calm("before the audit")
        time.sleep(3)
        w.note("audit_begins")
        each(Server.stop, w.servers)
        each(Server.cut_power, w.servers)
        self.search_disks()
        each(Server.wipe, self.live(False))
        each(Server.start, w.servers)
        self.calm("after the last power cut")
        off = self.victims(1, self.rng)  # The others must be enough.
        each(Server.stop, off)
        read_back(w, load, self.rng.choice(w.sites))

    def search_disks(self):
        """What each server has after a power cut, by the marks in the content, and whether any has private text."""
        for s in self.world.servers:
            marks, secrets = {}, 0
            for path in s.data.rglob("*"):
                if path.is_file() and path.stat().st_size:
                    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
                        for found in re.finditer(rb"KEEL(TAG|SEC)([0-9a-f]{16})(\d{5})", data):
                            secrets += found[1] == b"SEC"
                            marks.setdefault(found[2].decode(), set()).add(int(found[3]))
            self.world.note("disk", server=s.name, marks={tag: sorted(seen) for tag, seen in marks.items()} if s.primary else {}, secrets=secrets, peak_kb=s.peak_kb)


class Stuck(Exception):
    pass


def prepare(scenarios):
    """The arguments, and a folder in memory for the disks."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("seed", type=int)
    parser.add_argument("out", type=Path)
    parser.add_argument("--big", action="store_true", help="eight sites and f = 2, not six and f = 1")
    parser.add_argument("--seconds", type=float, default=120, help="no round begins after this")
    parser.add_argument("--wan", type=float, default=1, help="scales the delays between sites; with 0, honest servers are plain `keel serve`")
    parser.add_argument("--pause", type=float, default=0.25, help="between one user's commands")
    parser.add_argument("--large", type=float, default=0.03, help="the share of saves that have megabytes")
    parser.add_argument("--bulk", type=int, default=0, help="also copy folders of this many files in and out, without pause")
    parser.add_argument("--ages", action="store_true", help="minutes or days pass after each round, and in the middle of a harsh one")
    parser.add_argument("--two-liars", action="store_true", help="with --big, in `gentle` or `harsh --only lie`")
    parser.add_argument("--desks", action="store_true", help="in `harsh`, users' machines pause and have wrong clocks")
    parser.add_argument("--steady", action="store_true", help="in `disaster`, the other survivors never restart")
    parser.add_argument("--rough", action="store_true", help="in `disaster`, some survivors are behind")
    parser.add_argument("--twice", action="store_true", help="in `disaster`, two profiles recover at once")
    parser.add_argument("--deletes", action="store_true", help="users also run `sync --delete`, and kill some syncs")
    parser.add_argument("--quota", action="store_true", help="a user keeps a project at its quota, while it splits")
    parser.add_argument("--wide", action="store_true", help="a user lists a large folder, in which another moves a file")
    parser.add_argument("--more", action="store_true", help="users also join and leave a group, let versions expire by age, and save by presigned URLs")
    parser.add_argument("--slow", type=int, default=1, help="how many users trickle large files through pipes")
    parser.add_argument("--splits", type=int, default=8)
    parser.add_argument("--only", help="the special faults of `harsh`, what `disaster` strikes during, or the kinds of `floods`")
    parser.add_argument("--hold", type=float, default=0, help="keep a stuck cluster for this long")
    args = parser.parse_args()
    args.out = args.out.resolve()
    scratch = args.out / "scratch"
    scratch.mkdir(parents=True)
    sh(f"mkdir -p /run/netns && mount -t tmpfs none /run/netns && mount -t tmpfs -o size=8G none {scratch}")
    return args, scratch


def main():
    args, scratch = prepare(["gentle", "harsh", "rolling", "disaster", "balanced", "absence", "rotates", "rewipe", "mixed", "clocks", "slow_clock", "syncfail", "full", "floods", "bursts", "outage", "robbed"])
    run = Run(args, scratch)
    run.allow_splits()
    run.load.start()
    play(run)


def play(run):
    """The rounds and the audit, under a load that has begun."""
    args, run.undone = run.args, None
    try:
        until = now() + args.seconds
        while now() < until:
            getattr(run, args.scenario)()
            args.ages and run.age()
        run.load.stop()
        for _ in range(2 * args.ages):
            run.world.skip(3700)
            time.sleep(6)
        run.audit()
    except Stuck:
        run.load.stop()  # A save under way may have been read already, so the record needs it.
    except Exception:
        run.world.note("recorder_error", error=traceback.format_exc()[-1500:])
    os._exit(0)


if __name__ == "__main__":
    main()
