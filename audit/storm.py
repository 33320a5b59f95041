#!/usr/bin/env python3
"""One machine's part in the storm: the lab's load, the `keel` command, S3, splits, moves and retention, all at once.

Give every machine the same command, but for `--me`, and give it again after a power cut. The hosts file has a
line for each part that a machine plays: its name, address and site, and one of these.

  primary, secondary   the lab's servers of that site, some of which lie
  spare                a `keel serve` that is added during the run; four sites need one
  users                the lab's load, and ours; the first of them has the operator

No machine sends commands to another. Power cuts, partitions and the loss of a site come from outside: `faults`
prints when they are due. `machines.py storm` does all that on one machine.

`--full` adds a private project, a group, a quota, restored folders, a policy for balancing, cold disks, pauses and kills.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import names
import orders
import record
import sharing
from run import HERE, LYING_CACHES, SITES, WORKLOADS, fault, primary

PROJECTS = {**record.PROJECTS, "audit-counted": 2, "audit-aged": 2}  # With their f. S3 keeps to the first two.
SHARED = {sharing.PRIVATE: 2, sharing.GROUPED: 2}  # Only in the full storm.
HOME, LOST, DRAINED, LIAR = "boston", "hamburg", "boston-p0", "miami"
SPARE_PORT = 9900
LOSS_S, END_S, AUDIT_S = 120, 165, 175

# Of the full storm. The policy splits the busiest rings, but not the quiet one at MOVERS_HOME, where `mv` must stay atomic.
POLICY = ["--period", "2s", "--busier-than", 15, "--most-rings", 32, "--rest", "20s", "--replace-after", "15s"]
POLICY_S, REPLACE_S, MOVERS_HOME = 12, 155, "seattle"
COLD_DISKS = ["--set", "cluster.drop_page_cache_ms = 1000"]
PAUSES_AND_KILLS = [
    {"at_s": 21, "do": "pause", "sites": ["boston"], "for_s": 4},
    {"at_s": 26, "do": "kill", "sites": ["seattle"], "for_s": 1},
    {"at_s": 80, "do": "pause", "sites": ["tokyo"], "for_s": 3},
    {"at_s": 146, "do": "pause", "sites": ["boston"], "for_s": 3},
    {"at_s": 153, "do": "kill", "sites": ["lisbon", "bergen"], "for_s": 1},
]

# No ring of four has both primaries. When the site is lost, some are left with two honest members.
LIARS = [
    *primary("equivocate", LIAR, 1, 40),
    *primary("lie", LIAR, 40, 70),
    *primary("replay_old", LIAR, 70, 95),
    *primary("equivocate", LIAR, 95, LOSS_S),
    *primary("silent", LIAR, LOSS_S, LOSS_S + 20),
    *primary("lie", LIAR, LOSS_S + 20),
    *primary("lie", "singapore", 1, LOSS_S - 5),
    *LYING_CACHES,
    *fault("replay_old", 1, role="secondary", site="tokyo", count=2),  # Put users there: all their caches tempt them backward.
]


def faults(seed, full):
    """What is to be done from outside, in order. A power cut takes a site's servers, and spares its users."""
    rng, america, asia = random.Random(seed), SITES[:3], SITES[6:]
    plan = [{"at_s": 30, "do": "power", "sites": SITES, "for_s": 1}]
    for second in range(40, 70, 6):
        plan.append({"at_s": second, "do": "power", "sites": rng.sample(SITES, rng.randint(1, 3)), "for_s": 2})
    for second, side, one_way in [(72, america, True), (84, SITES[:4], False), (96, asia + ["lisbon"], True)]:
        plan.append({"at_s": second, "do": "partition", "sites": side, "one_way": one_way, "for_s": 6})
    left = [site for site in SITES if site != LOST]
    plan += [
        {"at_s": 108, "do": "power", "sites": SITES, "for_s": 1},
        {"at_s": LOSS_S, "do": "destroy", "sites": [LOST]},
        {"at_s": END_S, "do": "power", "sites": left, "for_s": 1},
    ]
    return sorted(plan + PAUSES_AND_KILLS * full, key=lambda fault: fault["at_s"])


class Storm:
    def __init__(self, args):
        self.args = args
        self.hosts = [line.split() for line in args.hosts.read_text().splitlines() if line.strip()]
        self.mine = {role: site for name, _, site, role in self.hosts if name == args.me}

    def reach(self, second):
        time.sleep(max(0, self.args.start_at + second - time.time()))

    def monotonic(self, second):
        return time.monotonic() + self.args.start_at + second - time.time()

    def play(self):
        """A spare has one of its site's secondaries beside it, whose lab gives it a profile."""
        args, roles = self.args, {"spare": "secondary"}
        hosts = args.out / f"{args.me}.hosts"
        args.out.mkdir(parents=True, exist_ok=True)
        parts = ((name, address, site, roles.get(role, role)) for name, address, site, role in self.hosts)
        hosts.write_text("".join(dict.fromkeys(f"{it[0]}.{it[3]} {' '.join(it[1:])}\n" for it in parts)))
        labs = [self.start_lab(hosts, role) for role in {roles.get(role, role) for role in self.mine}]
        if "spare" in self.mine:
            self.reach(0)
            name = f"{self.mine['spare']}-spare"
            self.spare = orders.serve_spare(args.out / f"{args.me}.secondary" / "profile", name, args.data / name)
        return not any([lab.wait() for lab in labs])

    def start_lab(self, hosts, role):
        args, name = self.args, f"{self.args.me}.{role}"
        command = ["keel-lab", "run", WORKLOADS / "quiet.toml", HERE / "more-kinds.toml", *LIARS, "--load", args.load]
        command += ["--set", f"duration_s = {END_S - 5}", "--wan", args.wan, "--linger-s", 400, "--start-at", args.start_at]
        command += ["--hosts", hosts, "--me", name, "--out", args.out / name, "--data", args.data, *COLD_DISKS * args.full]
        if role == "users":
            command += ["--", sys.executable, __file__, "desk", *sys.argv[2:]]
        return subprocess.Popen(list(map(str, command)))


class Desk(Storm):
    """A machine of users. The lab runs it from 0 s, and audits its own load when this has ended."""

    def play(self):
        import folders  # Only here is boto3 needed.
        import gateway

        self.owner, self.out = Path(os.environ["KEEL_HOME"]), self.args.out / f"{self.args.me}.commands"
        (self.out / "profiles").mkdir(parents=True)
        self.history, self.projects = record.History(self.out, "run"), {**PROJECTS, folders.PROJECT: 2, names.PROJECT: 2}
        operates = self.args.me == next(name for name, _, _, role in self.hosts if role == "users")
        if operates:
            self.create(gateway.Gateway(self.owner))
        orders.wait_for(self.owner, "ready")

        until = self.monotonic(END_S - 5)
        with ThreadPoolExecutor(32) as pool:
            people = ["ann", "bob", "fresh", "stale", "both", "brief", "tools", "roaming", "mover"]
            ann, bob, fresh, stale, both, brief, tools, roaming, mover = pool.map(self.user, people)
            gateways = {fresh: None, stale: 3600, tools: None, roaming: None}
            gateways = {user: gateway.Gateway(user.profile, max_stale) for user, max_stale in gateways.items()}
            gateways["second"] = gateway.Gateway(roaming.profile)
            gateways[roaming].alternate_with(gateways["second"])
            jobs = [pool.submit(folders.work, tools, gateways[tools], self.rng(), until)]
            for user in (ann, ann, bob, bob):
                user.projects = PROJECTS
                jobs.append(pool.submit(record.work, user, self.rng(), until, record.ACTS + ["impatient", "restore"]))
            for user in (fresh, fresh, stale, stale, roaming):
                client = gateway.Client(user, gateways[user])
                jobs.append(pool.submit(gateway.work, client, list(record.PROJECTS), self.rng(), until))
            jobs += [pool.submit(gateway.harass, it, self.rng(), until) for it in gateways.values()]
            for user, job in [(both, gateway.take_turns), (brief, gateway.relay)]:
                gateways[user] = gateway.Gateway(user.profile, 3600)
                jobs.append(pool.submit(job, gateway.Client(user, gateways[user]), list(record.PROJECTS), self.rng(), until))
            renamers = [names.Mover(mover), names.Remover(self.owner, self.mine["users"], self.history)]
            jobs += [pool.submit(it.work, self.rng(), until) for it in renamers]
            jobs += self.operate(pool, until) if operates else []
            jobs += [pool.submit(self.use_all_features, operates, until)] if self.args.full else []
            copied, *_ = [job.result() for job in jobs]
            self.reach(AUDIT_S)
            if operates:
                orders.post(self.owner, "mended", b"")
            orders.wait_for(self.owner, "mended")
            list(pool.map(lambda line: ann.settle(line, last=True), ann.unsettled))
            list(pool.map(lambda line: bob.settle(line, last=True), bob.unsettled))
            orders.post(self.owner, f"calm/{self.args.me}", b"")
            for name in (name for name, _, _, role in self.hosts if role == "users"):
                orders.wait_for(self.owner, f"calm/{name}")

            probes = [pool.submit(it.read_back) for it in renamers]
            audited = PROJECTS | (SHARED if self.args.full else {})
            if operates and self.args.full:
                operator = orders.Operator(self.owner, self.out, self.history)
                probes += [
                    pool.submit(sharing.note_generations, self.owner_as_user()),
                    pool.submit(operator.locate_cuts, audited, (self.args.start_at + POLICY_S) * 10**6),
                    pool.submit(operator.survey),
                ]
            tools.history = record.read_back(self.out, self.mine["users"], self.owner, audited).history
            list(pool.map(lambda name: record.persist(lambda: folders.download(tools, gateways[tools], "keel", name)), copied))
            for probe in probes:
                probe.result()
        for it in gateways.values():
            it.kill()
        return True

    def rng(self):
        self.throws = getattr(self, "throws", 0) + 1
        return random.Random(f"{self.args.seed} {self.args.me} {self.throws}")

    def stranger(self, name, projects):
        return record.User(self.out, f"{self.args.me}-{name}", self.mine["users"], self.history, projects)

    def user(self, name, projects=None):
        user = self.stranger(name, projects or self.projects)
        user.join(self.owner)
        return user

    def owner_as_user(self):
        owner = record.User(self.out, "owner", self.mine["users"], self.history, PROJECTS | SHARED)
        owner.profile = self.owner
        return owner

    def use_all_features(self, operates, until):
        """What the full storm adds on each machine of users. It has its own random numbers, so the storm's do not change."""
        import folders
        import gateway

        def rng(name):
            return sharing.MarkedDice(f"{self.args.seed} {self.args.me} {name}")

        def plain_rng(name):
            return random.Random(f"{self.args.seed} {self.args.me} {name}")

        def private_user(name):
            return self.user(name, {sharing.PRIVATE: 2})

        operator = orders.Operator(self.owner, self.out, self.history)
        with ThreadPoolExecutor(16) as pool:
            restorer = self.user("restorer", {folders.RESTORED: 2})
            jobs = [pool.submit(folders.restore_to_a_moment, restorer, plain_rng("restorer"), until)]
            if operates:
                group = [self.stranger(name, SHARED) for name in ("manager", "member")]
                jobs += [
                    pool.submit(self.balance, operator),
                    pool.submit(self.split_shared, operator),
                    pool.submit(sharing.join_and_leave, operator, *group, until),
                    pool.submit(sharing.fill_the_quota, operator, plain_rng("quota"), until),
                    pool.submit(lambda: sharing.change_the_key(operator, self.owner_as_user(), private_user("former"), until)),
                ]
            insider, piped = private_user("insider"), private_user("insider-s3")
            door = gateway.Gateway(piped.profile, 3600)
            jobs += [
                pool.submit(record.work, insider, rng("insider"), until, record.ACTS + ["restore"]),
                pool.submit(gateway.work, gateway.Client(piped, door), [sharing.PRIVATE], rng("s3"), until),
                pool.submit(gateway.harass, door, rng("harass"), until),
            ]
            for job in jobs:
                job.result()
        door.kill()

    def balance(self, operator):
        self.reach(POLICY_S)
        operator.order("admin", "balance", "set", *POLICY, op="policy")
        while time.monotonic() < self.monotonic(AUDIT_S - 10):
            operator.survey()
            time.sleep(2)

    def split_shared(self, operator):
        for second, project in [(35, sharing.CAPPED), (56, sharing.GROUPED), (83, sharing.PRIVATE)]:
            self.reach(second)
            operator.order("admin", "split", "--at", f"{project}/file-2")

    def create(self, gateway):
        import folders

        homes, projects = {}, {**self.projects, orders.NOTES: 2}
        if self.args.full:
            homes[names.PROJECT] = MOVERS_HOME
            projects |= {**SHARED, sharing.CAPPED: 2, folders.RESTORED: 2, names.PROJECT: 1}

        def create(name, faults):
            privacy = ["--private"] * (name == sharing.PRIVATE)
            record.insist(self.owner, "project", "create", name, "--faults", faults, "--home", homes.get(name, HOME), *privacy)
            self.history.add(record.founding(name, homes.get(name, HOME)))
            if name in [*record.PROJECTS, sharing.PRIVATE]:
                gateway.s3.put_bucket_versioning(Bucket=name, VersioningConfiguration={"Status": "Enabled"})

        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda it: create(*it), projects.items()))
        gateway.kill()
        orders.post(self.owner, "ready", b"")

    def operate(self, pool, until):
        operator = orders.Operator(self.owner, self.out, self.history)
        return [
            pool.submit(self.move, operator),
            pool.submit(self.split, operator),
            pool.submit(self.limit, operator),
            pool.submit(orders.erase_now_and_then, self.owner_as_user(), "audit-counted", self.rng(), until),
            pool.submit(lambda rng: orders.share_and_unshare(operator, self.user("guest"), "audit-f2", rng, until), self.rng()),
        ]

    def move(self, operator):
        """A move that is still under way when the site is lost is interrupted, and run again afterwards.

        In the full storm the policy competes with `rebalance`, `drain` and `replace`.
        """
        spares = (host for host in self.hosts if host[3] == "spare")
        operator.add({f"{site}-spare": (site, f"{address}:{SPARE_PORT}") for _, address, site, _ in spares})
        self.reach(25)
        rebalanced = operator.order("admin", "rebalance", until=self.monotonic(LOSS_S))
        operator.order("admin", "drain", DRAINED, until=self.monotonic(LOSS_S))
        self.reach(LOSS_S + 3)
        operator.recover(LOST, f"{LIAR}-p0", (self.args.start_at + LOSS_S) * 10**6)
        if self.args.full:
            self.reach(REPLACE_S)  # Until then, the policy alone replaces the lost servers.
        operator.order("admin", "replace", LOST)
        operator.order("admin", "remove", LOST)
        if not rebalanced:
            operator.order("admin", "rebalance")
        operator.order("admin", "drain", DRAINED)
        operator.order("admin", "remove", DRAINED)
        self.reach(AUDIT_S)
        operator.inspect(liars=[f"{LIAR}-p0", "singapore-p0"])

    def split(self, operator):
        """Most are ordered just before a fault is due."""
        self.reach(15)
        operator.split_largest(but_at=HOME)
        for second, name in [(20, "audit-f2/file-2"), (29, "audit-f1/file-3"), (71, "audit-counted/file-1"), (107, "audit-folders/8")]:
            self.reach(second)
            operator.order("admin", "split", "--at", name)
        operator.order("admin", "announce")

    def limit(self, operator):
        operator.limit("audit-counted", keep_versions=6)
        operator.limit("audit-aged", keep_s=24)
        self.reach(90)
        operator.limit("audit-counted", keep_versions=3)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    verbs = parser.add_subparsers(dest="verb", required=True)
    verbs.add_parser("faults", help="print them as JSON")
    for verb in (verbs.add_parser("play", help="this machine's part"), verbs.add_parser("desk")):
        verb.add_argument("--hosts", type=Path, required=True)
        verb.add_argument("--me", required=True)
        verb.add_argument("--start-at", type=int, required=True, help="Unix time, some 25 s ahead")
        verb.add_argument("--out", type=Path, required=True, help="for histories and logs; it must outlast a power cut")
        verb.add_argument("--data", type=Path, required=True, help="for the servers' folders")
        verb.add_argument("--load", type=float, default=1, help="multiplies the lab's")
        verb.add_argument("--wan", default="none", help="`builtin`, unless the links are delayed already")
    for verb in verbs.choices.values():
        verb.add_argument("--seed", type=int, default=1)
        verb.add_argument("--full", action="store_true")
    args = parser.parse_args()
    if args.verb == "faults":
        print(json.dumps(faults(args.seed, args.full)))
    else:
        sys.exit(not (Storm if args.verb == "play" else Desk)(args).play())


if __name__ == "__main__":
    main()
