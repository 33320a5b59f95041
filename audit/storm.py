#!/usr/bin/env python3
"""One machine's part in the storm: the lab's load, the `keel` command, S3, splits, moves and retention, all at once.

Give every machine the same command, but for `--me`, and give it again after a power cut. The hosts file has a
line for each part that a machine plays: its name, address and site, and one of these.

  primary, secondary   the lab's servers of that site, some of which lie
  spare                a `keel serve` that is added during the run; four sites need one
  users                the lab's load, and ours; the first of them has the operator

No machine sends commands to another. Power cuts, partitions and the loss of a site come from outside: `faults`
prints when they are due. `machines.py storm` does all that on one machine.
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
from run import HERE, LYING_CACHES, SITES, WORKLOADS, fault, primary

PROJECTS = {**record.PROJECTS, "audit-counted": 2, "audit-aged": 2}  # With their f. S3 keeps to the first two.
HOME, LOST, DRAINED, LIAR = "boston", "hamburg", "boston-p0", "miami"
SPARE_PORT = 9900
LOSS_S, END_S, AUDIT_S = 120, 165, 175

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


def faults(seed):
    """What is to be done from outside, in order. A power cut takes a site's servers, and spares its users."""
    dice, america, asia = random.Random(seed), SITES[:3], SITES[6:]
    plan = [{"at_s": 30, "do": "power", "sites": SITES, "for_s": 1}]
    for second in range(40, 70, 6):
        plan.append({"at_s": second, "do": "power", "sites": dice.sample(SITES, dice.randint(1, 3)), "for_s": 2})
    for second, side, one_way in [(72, america, True), (84, SITES[:4], False), (96, asia + ["lisbon"], True)]:
        plan.append({"at_s": second, "do": "partition", "sites": side, "one_way": one_way, "for_s": 6})
    left = [site for site in SITES if site != LOST]
    return plan + [
        {"at_s": 108, "do": "power", "sites": SITES, "for_s": 1},
        {"at_s": LOSS_S, "do": "destroy", "sites": [LOST]},
        {"at_s": END_S, "do": "power", "sites": left, "for_s": 1},
    ]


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
        command += ["--hosts", hosts, "--me", name, "--out", args.out / name, "--data", args.data]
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
            jobs = [pool.submit(folders.work, tools, gateways[tools], self.dice(), until)]
            for user in (ann, ann, bob, bob):
                user.projects = PROJECTS
                jobs.append(pool.submit(record.work, user, self.dice(), until, record.ACTS + ["impatient", "restore"]))
            for user in (fresh, fresh, stale, stale, roaming):
                client = gateway.Client(user, gateways[user])
                jobs.append(pool.submit(gateway.work, client, list(record.PROJECTS), self.dice(), until))
            jobs += [pool.submit(gateway.harass, it, self.dice(), until) for it in gateways.values()]
            for user, job in [(both, gateway.take_turns), (brief, gateway.relay)]:
                gateways[user] = gateway.Gateway(user.profile, 3600)
                jobs.append(pool.submit(job, gateway.Client(user, gateways[user]), list(record.PROJECTS), self.dice(), until))
            renamers = [names.Mover(mover), names.Remover(self.owner, self.mine["users"], self.history)]
            jobs += [pool.submit(it.work, self.dice(), until) for it in renamers]
            jobs += self.operate(pool, until) if operates else []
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

            list(pool.map(lambda it: it.read_back(), renamers))
            tools.history = record.read_back(self.out, self.mine["users"], self.owner, PROJECTS).history
            list(pool.map(lambda name: record.persist(lambda: folders.download(tools, gateways[tools], "keel", name)), copied))
        for it in gateways.values():
            it.kill()
        return True

    def dice(self):
        self.throws = getattr(self, "throws", 0) + 1
        return random.Random(f"{self.args.seed} {self.args.me} {self.throws}")

    def user(self, name):
        user = record.User(self.out, f"{self.args.me}-{name}", self.mine["users"], self.history, self.projects)
        user.join(self.owner)
        return user

    def create(self, gateway):
        def create(name, faults):
            record.insist(self.owner, "project", "create", name, "--faults", faults, "--home", HOME)
            if name in record.PROJECTS:
                gateway.s3.put_bucket_versioning(Bucket=name, VersioningConfiguration={"Status": "Enabled"})

        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda it: create(*it), {**self.projects, orders.NOTES: 2}.items()))
        gateway.kill()
        orders.post(self.owner, "ready", b"")

    def operate(self, pool, until):
        operator = orders.Operator(self.owner, self.out, self.history)
        owner = record.User(self.out, "owner", self.mine["users"], self.history, PROJECTS)
        owner.profile = self.owner
        return [
            pool.submit(self.move, operator),
            pool.submit(self.split, operator),
            pool.submit(self.limit, operator),
            pool.submit(orders.erase_now_and_then, owner, "audit-counted", self.dice(), until),
            pool.submit(lambda dice: orders.share_and_unshare(operator, self.user("guest"), "audit-f2", dice, until), self.dice()),
        ]

    def move(self, operator):
        """A move that is still under way when the site is lost is interrupted, and run again afterwards."""
        spares = (host for host in self.hosts if host[3] == "spare")
        operator.add({f"{site}-spare": (site, f"{address}:{SPARE_PORT}") for _, address, site, _ in spares})
        self.reach(25)
        rebalanced = operator.order("admin", "rebalance", until=self.monotonic(LOSS_S))
        operator.order("admin", "drain", DRAINED, until=self.monotonic(LOSS_S))
        self.reach(LOSS_S + 3)
        operator.mend(LOST, f"{LIAR}-p0", (self.args.start_at + LOSS_S) * 10**6)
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
    verbs.add_parser("faults", help="print them as JSON").add_argument("--seed", type=int, default=1)
    for verb in (verbs.add_parser("play", help="this machine's part"), verbs.add_parser("desk")):
        verb.add_argument("--hosts", type=Path, required=True)
        verb.add_argument("--me", required=True)
        verb.add_argument("--start-at", type=int, required=True, help="Unix time, some 25 s ahead")
        verb.add_argument("--out", type=Path, required=True, help="for histories and logs; it must outlast a power cut")
        verb.add_argument("--data", type=Path, required=True, help="for the servers' folders")
        verb.add_argument("--load", type=float, default=1, help="multiplies the lab's")
        verb.add_argument("--wan", default="none", help="`builtin`, unless the links are delayed already")
        verb.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    if args.verb == "faults":
        print(json.dumps(faults(args.seed)))
    else:
        sys.exit(not (Storm if args.verb == "play" else Desk)(args).play())


if __name__ == "__main__":
    main()
