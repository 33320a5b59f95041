"""More saves than a cluster carries, and floods."""

import math
import os
from functools import partial

from beside import ONSET
from failures import SICK, Rows, everyday, fault
from runs import Op, Run, Trial, between, quantile

TINY = "size = { median = 1024, sigma = 0.8, max = 32768 }"
PEAK_ENDS, LAST = ONSET + 20, ONSET + 35
KILLED_AT = ONSET + 10
KILL = f"fault = [{fault('kill', SICK, at=KILLED_AT)}]\n"
CARRIED: dict[tuple[int, int, int], int] = {}


def small_cluster(
    trial: Trial,
    seconds: int,
    streams: list[str],
    users: int,
    link: int,
    is_cold: bool = False,
    part: str = "",
    settings: str = "",
    f: int = 1,
) -> Run:
    """Four sites for each fault tolerated. Four primaries share a core, unless their links are to be the limit."""
    cores = sorted(os.sched_getaffinity(0))
    held = cores[: 3 if link else f]
    text = f"duration_s = {seconds}\nusers = {users or 400}\nprojects = 40\nfiles = 2000\nfaults_tolerated = {f}\n"
    text += f"{settings}[cluster]\nsecondaries_per_site = 1\n[preload]\n{TINY}\n"
    text += f"[network]\nprimary_mbit_s = {link}\n" if link else ""
    text += "".join(f'[[traffic]]\nop = "save"\nat_home = 0.8\n{TINY}\n{it}\n' for it in streams)
    if users and not is_cold:
        # Nearly every client opens its connections before the run.
        text = f'warmup_s = 8\n{text}[[traffic]]\nop = "save"\nat_home = 0.25\n{TINY}\n'
        text += f"per_s = {users}\nuntil_s = 0.001\n"
    flags = ["--sharing", "user" if users else "lab", "--wan", "packets" if link else "builtin"]
    agent = {"do": "hold", "cores": held, "until": seconds}
    return Run(trial, text, "four-sites" if f == 1 else "tidewater", agent, flags, cores[len(held) :], part)


def carried(trial: Trial, users: int, link: int, f: int) -> int:
    """The most that any 3 s of a rising load answered, with no failure and a median wait under a second."""
    if (users, link, f) not in CARRIED and not trial.carried:
        stream = f"per_s = {3000 if users or link else 6000}\nfrom_s = 0\nramp_s = 20"
        run = small_cluster(trial, 20, [stream], users, link, part="-ramp", f=f)
        waits = {start: [it["ms"] for it in between(run.saves, start, start + 3)] for start in range(18)}
        held = [start for start, ms in waits.items() if max(ms) < math.inf and quantile(ms, 0.5) < 1000]
        CARRIED[users, link, f] = int(max(run.answered(start, start + 3) for start in held))
    return trial.carried or CARRIED[users, link, f]


def show_bystanders(run: Run, peak: list[Op], usual: float) -> None:
    busy = max(run.net.sites, key=lambda home: sum(it["home"] == home for it in peak if it["stream"] == 1))
    heavy = {it["user"] for it in peak if it["stream"] == 1}
    others = [it for it in peak if it["user"] not in heavy]
    for label, ops in (
        ("other rings", [it for it in others if it["home"] != busy]),
        ("that ring's other users", [it for it in others if it["home"] == busy]),
    ):
        answered = [it for it in ops if it["ok"]]
        run.trial.show(f"{label}: p99 excess", quantile(run.needless(answered), 0.99), round(usual + 300))
        run.trial.show(f"{label}: failed, in 1,000", 1000 * (1 - len(answered) / len(ops)), 0, unit="")


def is_calm(run: Run, at: int, usual: float) -> bool:
    waits = run.needless(between(run.saves, at, at + 1))
    return quantile(waits, 0.9) < 2 * usual + 250 and quantile(waits, 0.99) < math.inf


def overload(
    trial: Trial,
    times: int,
    users: int = 0,
    link: int = 0,
    hot: str = "",
    is_cold: bool = False,
    settings: str = "",
    f: int = 1,
) -> None:
    """Half of what is carried, then the multiple for 20 s, then half again. All the excess hits a `hot` project."""
    base = carried(trial, users, link, f)
    more = f"per_s = {int(base * (times - 0.5))}\nfrom_s = {ONSET}\nuntil_s = {PEAK_ENDS}\n{hot}"
    run = small_cluster(trial, LAST, [f"per_s = {base // 2}", more], users, link, is_cold, settings=settings, f=f)
    peak = between(run.saves, ONSET, PEAK_ENDS)
    failed = [it for it in peak if not it["ok"]]
    usual = quantile(run.needless(between(run.saves, 0, ONSET - 1)), 0.5)
    trial.show("carried", base, unit="/s")
    for label, ops in (
        ("answered in the overload's last 15 s, of what is carried", run.saves),
        ("answered within 2 s, likewise", [it for it in run.saves if it["ms"] < 2000]),
    ):
        trial.show(label, 100 * run.answered(ONSET + 5, PEAK_ENDS, ops) / base, least=90, unit="%")
    trial.show("answered saves: p99 wait", quantile([it["ms"] / 1e3 for it in peak if it["ok"]], 0.99), 2, unit="s")
    trial.show("time to a failure: p99", quantile([it["end"] - it["due"] for it in failed] or [0], 0.99), 2, unit="s")
    unknown = sum(not it.get("error", "").startswith("not saved") for it in failed)
    trial.show("failures that leave the outcome unknown", unknown, unit="")
    if hot:
        show_bystanders(run, peak, usual)
    early = sum(not it["ok"] for it in between(run.saves, 1, ONSET - 1))
    trial.show("saves that failed before the overload", early, 0, unit="")
    calm_from = max((at + 1 for at in range(PEAK_ENDS, LAST) if not is_calm(run, at, usual)), default=PEAK_ENDS)
    trial.show("back to the usual waits after", math.inf if calm_from == LAST else calm_from - PEAK_ENDS, 3, unit="s")
    if KILL in settings:
        changes = [it["at_us"] / 1e6 for it in run.report["leader_changes"]]
        others = sum(not KILLED_AT <= at < KILLED_AT + 2 for at in changes)
        trial.show("leaders replaced, but for the 2 s after the kill", others, 0, unit="")
    run.close(most_replaced=None if KILL in settings else 0)


def flood(trial: Trial, kind: str) -> None:
    text = everyday(15, saves_per_s=300)
    text += f'[flood]\nby = "user"\nsend = ["{kind}"]\nmegabytes_s = 5\nconnections = 10\n'
    run = Run(trial, text, flags=["--server-cores", "5"])
    trial.show("the other users: median excess", quantile(run.needless(run.saves), 0.5))
    trial.show("the other users: worst p99 excess", run.worst_p99(run.saves), 150)
    run.close(most_replaced=0)


OVERLOAD: Rows = {
    **{f"gateways-{n}": partial(overload, times=n) for n in (2, 4, 10)},
    **{f"crowd-{n}": partial(overload, times=n, users=2000) for n in (2, 4, 10)},
    **{
        f"impatient-crowd-{n}": partial(overload, times=n, users=2000, settings="users_give_up = true\n")
        for n in (2, 4, 10)
    },
    "cold-crowd-4": partial(overload, times=4, users=2000, is_cold=True),
    "hot-project": partial(overload, times=4, hot='project_at = "hamburg"'),
    "one-user": partial(overload, times=4, hot='project_at = "hamburg"\nusers = 2'),
    "killed-leader-4": partial(overload, times=4, settings=KILL, f=2),
    "narrow-link": partial(overload, times=4, link=40),
    **{f"flood-{kind}": partial(flood, kind=kind) for kind in ("saves", "large_saves", "labels")},
}
