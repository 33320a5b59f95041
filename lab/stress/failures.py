"""Sick servers, lost servers and new clients, at eight sites with f = 2."""

from collections.abc import Callable, Sequence
from functools import partial

from beside import ONSET, Spec
from runs import LAB, Op, Run, Trial, between, quantile

SMALL = "size = { median = 3072, sigma = 1.2, max = 65536 }"
SICK = "boston"
"""It leads the busiest ring, and is in the nearest quorum of every ring."""
SITES = "boston miami seattle hamburg bergen lisbon tokyo singapore".split()
PACKETS = ["--wan", "packets"]


def everyday(seconds: int, faults: str = "", saves_per_s: int = 600, reads: bool = False) -> str:
    """Saves that are skewed over projects and files."""
    text = f"duration_s = {seconds}\nusers = 800\nprojects = 16\nfiles = 2000\nproject_zipf = 0.8\nfault = [{faults}]\n"
    text += f"[cluster]\nsecondaries_per_site = {1 + reads}\n[preload]\n{SMALL}\n"
    text += f'[[traffic]]\nop = "save"\nper_s = {saves_per_s}\nfile_zipf = 0.9\nat_home = 0.7\n{SMALL}\n'
    for op, rate in (("read", 1500), ("fresh_read", 300)) if reads else ():
        text += f'[[traffic]]\nop = "{op}"\nper_s = {rate}\nfile_zipf = 0.9\nat_home = 0.6\n'
    return text


def grey(
    trial: Trial,
    agent: Spec | None = None,
    faults: str = "",
    flags: Sequence[str] = (),
    most: int = 100,
    reads: bool = False,
    without: Sequence[str] = (SICK,),
) -> None:
    workload = everyday(25, faults, 200 if reads else 600, reads)
    run = Run(trial, workload, agent=agent and {"until": 25, **agent}, flags=flags)
    saves = between(run.saves, ONSET, 25)
    led = [it for it in saves if it["home"] == SICK]
    trial.show("before the fault: p99 excess", quantile(run.needless(between(run.saves, 0, ONSET - 0.5)), 0.99))
    trial.show("the lab's figure: worst p99 excess", run.worst_p99(saves))
    for role, ops in (
        ("it leads the ring", led),
        ("it is the member at the client's site", [it for it in saves if it["site"] == SICK != it["home"]]),
        ("it is only in the nearest quorum", [it for it in saves if SICK not in (it["site"], it["home"])]),
        ("it leads the ring, from 8 s into the fault", between(led, ONSET + 8, 25)),
    ):
        trial.show(f"{role}: p99 needless", quantile(run.needless(ops, without), 0.99), most)
    trial.show("longest needless wait", max(run.needless(saves, without)), 500)
    if reads:
        here = [it for it in between(run.ops, ONSET, 25) if it["site"] == SICK]
        plain, fresh = ([it for it in here if it["op"] == op] for op in ("read", "fresh_read"))
        trial.show("plain reads at that site: p99", quantile([it["ms"] for it in plain], 0.99), 25)
        trial.show("fresh reads there: p99 needless", quantile(run.needless(fresh, without, "limit"), 0.99), 60)
    run.close()


def clean(
    trial: Trial, faults: str, without: Sequence[str], seconds: int = 20, most: int = 350, dead_users: str = ""
) -> None:
    run = Run(trial, everyday(seconds, faults))
    saves = [it for it in between(run.saves, ONSET - 1, seconds) if it["ok"] or it["site"] != dead_users]
    trial.show("the lab's figure: worst p99 excess", run.worst_p99(saves))
    trial.show("worst p99 needless", run.worst_p99(saves, without), 150)
    trial.show("longest needless wait", max(run.needless(saves, without)), most)
    trial.show("saves over 150 ms late", sum(it > 150 for it in run.needless(saves, without)), unit="")
    run.close()


def first_saves_of(run: Run) -> list[Op]:
    """Each user's first save to each home."""
    firsts: dict[tuple[int, str], Op] = {}
    for it in sorted(run.lines, key=lambda it: it["due_us"]):
        if it["op"] in ("save", "create") and it["outcome"] == "ok":
            firsts.setdefault((it["user"], it["home"]), it)
    return [it for it in firsts.values() if "ms" in it]


def first_saves(trial: Trial, faults_tolerated: int) -> None:
    """A 64th of the peak's updates from 1,000 users, who share 40 clients and then have one each."""
    sets = "warmup_s=5 duration_s=35 files=1000 projects=32 users=1000".split()
    sets += [f"seed={trial.seed}", f"faults_tolerated={faults_tolerated}"]
    flags = [str(LAB / "workloads/peak-updates.toml"), "--load", str(1 / 64), *PACKETS]
    flags += [word for it in sets for word in ("--set", it)]
    excess = {}
    for sharing, label in (("lab", "shared clients"), ("user", "separate clients")):
        run = Run(trial, "", flags=[*flags, "--sharing", sharing], part=f"-{sharing}")
        excess[sharing] = run.report["small_save_excess"]["all"]["p99"]
        trial.show(f"{label}: p99 excess", excess[sharing])
        for has_member, where in ((True, "a member"), (False, "none")):
            ops = [it for it in first_saves_of(run) if has_member == (it["site"] in run.net.ring(it["home"], it["f"]))]
            trial.show(
                f"{label}: first saves from a site with {where}: median excess", quantile(run.needless(ops), 0.5)
            )
        run.close()
    trial.show("separate clients' p99 excess, of shared ones'", 100 * excess["user"] / excess["lab"], 150, unit="%")


def fault(do: str, site: str, role: str = "primary", at: int = ONSET, more: str = "") -> str:
    target = f'site = "{site}"' + (f', role = "{role}"' if role else "")
    return f'{{ at_s = {at}, do = "{do}", target = {{ {target} }}{more} }},'


def pause(ms: int, share: float, server: str = f"{SICK}-p0") -> Spec:
    return {"do": "pause", "server": server, "ms": ms, "share": share}


def disk(ms: int, every: int) -> Spec:
    return {"do": "disk", "server": f"{SICK}-p0", "ms": ms, "every": every}


def loss(percent: int) -> str:
    return fault("degrade", SICK, role="", more=f", until_s = 25, loss_percent = {percent}")


Rows = dict[str, Callable[[Trial], None]]
LOST_SITE = fault("kill", SICK, role="")
SLOW_TWO = f'{{ at_s = {ONSET}, do = "slow_leader", target = {{ role = "leader", count = 2 }} }}'
RESTARTS = "".join(fault("restart", site, at=ONSET + 5 * n) for n, site in enumerate(SITES))
MUTE_HEIR = fault("slow_leader", "miami", at=2, more=", delay_ms = 10000")

GREY: Rows = {
    "healthy": partial(grey, without=()),
    "pause-50": partial(grey, agent=pause(50, 0.25)),
    "pause-150": partial(grey, agent=pause(150, 0.25)),
    "pause-300": partial(grey, agent=pause(300, 0.1)),
    "pause-1000": partial(grey, agent=pause(1000, 0.25)),
    "all-noisy": partial(grey, agent=pause(100, 0.1, "-p0"), most=200, without=()),
    "disk-100": partial(grey, agent=disk(100, 1)),
    "disk-stalls": partial(grey, agent=disk(700, 200)),
    "loss-1": partial(grey, faults=loss(1), flags=PACKETS, most=200),
    "loss-5": partial(grey, faults=loss(5), flags=PACKETS, most=200),
    "member-and-reads": partial(grey, agent=pause(150, 0.25), reads=True),
    "secondary-and-reads": partial(grey, agent=pause(150, 0.25, f"{SICK}-s0"), reads=True, without=()),
}
CLEAN: Rows = {
    "killed-leader": partial(clean, faults=fault("kill", SICK), without=[SICK]),
    "frozen-leader": partial(clean, faults=fault("pause", SICK, more=", until_s = 20"), without=[SICK]),
    "lost-site": partial(clean, faults=LOST_SITE, without=[SICK], dead_users=SICK),
    "rolling-restart": partial(clean, faults=RESTARTS, without=[], seconds=48, most=250),
    "two-slow-leaders": partial(clean, faults=SLOW_TWO, without=[SICK, "miami"], seconds=30),
    "liar-and-lost-site": partial(
        clean, faults=fault("equivocate", "miami", at=2) + LOST_SITE, without=[SICK, "miami"], dead_users=SICK
    ),
    "mute-heir-and-lost-site": partial(
        clean, faults=MUTE_HEIR + LOST_SITE, without=[SICK, "miami"], most=700, dead_users=SICK
    ),
}
FIRST: Rows = {f"first-saves-f{f}": partial(first_saves, faults_tolerated=f) for f in (2, 1)}
