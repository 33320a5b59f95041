"""What an operator and an owner do during the storm, and how a spare server joins. Every try is recorded.

A command that fails is run again, as docs/operations.md and docs/runbook.md say. A spare and the operator pass
keys and files to each other through a project in the cluster itself.
"""

import json
import math
import os
import re
import subprocess
import time
import tomllib
from pathlib import Path

from record import PATHS, insist, keel, now_us

NOTES = "audit-notes"
TOPOLOGY = Path(__file__).resolve().parent.parent / "lab" / "tidewater.toml"
SERVER_FILES = ["founding.keel", "server.toml"]
TRIES, PATIENCE_S = 8, 90
NOTICE_S = 15  # `keel status` calls a ring stopped only once its header is some seconds old.
NOT_SAVING, NEEDS_ATTENTION = 5, 8


def post(owner, name, content):
    while keel(owner, "cp", "-", f"keel://{NOTES}/{name}", content=content)[0]:
        time.sleep(0.5)


def wait_for(owner, name):
    while (answer := keel(owner, "cat", f"keel://{NOTES}/{name}"))[0]:
        time.sleep(0.5)
    return answer[1]


def serve_spare(owner, name, folder):
    """Steps 2 and 5 of the installation. After a power cut, it goes on from where it was."""

    def keep(file, content):
        with open(folder / "draft", "wb") as draft:
            draft.write(content)
            draft.flush()
            os.fsync(draft.fileno())
        os.rename(folder / "draft", folder / file)

    if not (folder / "line").exists():
        keep("line", insist(owner, "admin", "prepare", folder).strip())
    if not (folder / SERVER_FILES[-1]).exists():
        post(owner, f"{name}/line", (folder / "line").read_bytes())
        for file in SERVER_FILES:
            keep(file, wait_for(owner, f"{name}/{file}"))
    return subprocess.Popen(["keel", "serve", "--exit-with-parent", folder], stdin=subprocess.PIPE)


class Operator:
    def __init__(self, owner, folder, history):
        self.owner, self.folder, self.history = owner, folder, history

    def attempt(self, words, timeout_s, **about):
        line = {"op": "order", "by": "operator", "project": None, "what": " ".join(map(str, words)), **about}
        signed = ["--yes", "--key", self.owner / "administrator.key"] if words[0] == "admin" else []
        line["start_us"] = now_us()
        try:
            code, output, error = keel(self.owner, *words, *signed, timeout_s=timeout_s)
        except subprocess.TimeoutExpired as late:
            code, output, error = None, late.output or b"", "interrupted"
        line.update(end_us=now_us(), outcome="ok" if code == 0 else "unknown", said=output.decode()[-3000:], error=error[-3000:])
        if words[:2] == ["admin", "split"]:
            note_cuts(line, words)
        if words[:2] == ["admin", "recover"]:
            note_plans(line, output.decode())
        self.history.add(line)
        return line["outcome"] == "ok"

    def order(self, *words, until=math.inf, **about):
        """Gives whether it succeeded. It is interrupted at `until`, on the monotonic clock."""
        for _ in range(TRIES):
            patience_s = min(PATIENCE_S, until - time.monotonic())
            if patience_s > 0 and self.attempt(list(words), patience_s, **about):
                return True
            time.sleep(2 * (patience_s > 0))
        return False

    def status(self):
        code, output, _ = keel(self.owner, "status")
        return code, json.loads(output or "{}")

    def inspect(self, liars):
        """In the end every ring saves, and no honest server has been proved a liar."""
        line = {"op": "order", "by": "operator", "project": None, "what": "status", "start_us": now_us()}
        code, status = self.status()
        all_save = code in (0, NEEDS_ATTENTION) and status["rings"]
        line.update(end_us=now_us(), outcome="ok" if all_save else "unknown", status=status)
        if framed := {name for ring in status.get("rings", []) for name in ring["proven_liars"]} - set(liars):
            line["wrong"] = f"{framed} never lied"
        self.history.add(line)

    def limit(self, project, **limits):
        count, age = limits.get("keep_versions"), limits.get("keep_s")
        words = ["--keep-for", f"{age}s"] if count is None else ["--keep-versions", count]
        self.order("project", "set", project, *words, op="limits", project=project, **limits)

    def add(self, spares):
        """`spares` has a site and an address by name. The file lists only them, which is enough for `add`."""
        text = f'name = "lab"\nadministrators = ["{self.administrator()}"]\nthreshold = 1\n[sites]\n'
        topology = tomllib.loads(TOPOLOGY.read_text())
        for site in topology["sites"]:
            trips = topology["round_trip_ms"].get(site, {})
            text += f"{site} = {{ {', '.join(f'{to} = {ms}' for to, ms in trips.items())} }}\n"
        for name, (site, address) in spares.items():
            key, port = wait_for(self.owner, f"{name}/line").decode(), address.rpartition(":")[2]
            text += f'[servers.{name}]\nsite = "{site}"\naddress = "{address}"\nkey = "{key}"\nconfig.listen = "0.0.0.0:{port}"\n'
        (self.folder / "cluster.toml").write_text(text)
        self.order("admin", "add", self.folder / "cluster.toml", "--out", self.folder / "servers")
        for name in spares:
            for file in SERVER_FILES:
                post(self.owner, f"{name}/{file}", (self.folder / "servers" / name / file).read_bytes())

    def administrator(self):
        """The public half of the lab's key, as `keygen` shows it."""
        return re.search("[0-9a-f]{64}", insist(self.owner, "admin", "keygen", self.owner / "administrator.key").decode())[0]

    def split_largest(self, but_at):
        """Of the rings that have only the lab's load."""
        rings = [ring for ring in self.status()[1]["rings"] if ring["home"] not in (but_at, "the catalog")]
        self.order("admin", "split", max(rings, key=lambda ring: ring["claimed"]["bytes"] or 0)["ring"])

    def recover(self, site, liar, lost_us):
        """The runbook's first step, for a site that is gone while a liar withholds its votes."""
        while (status := self.status())[0] != NOT_SAVING and now_us() < lost_us + NOTICE_S * 1e6:
            time.sleep(0.5)
        if status[0] == NOT_SAVING:
            self.order("admin", "recover", "--lost", f"{site},{liar}")
            self.note_outage(status[1], [site, liar], lost_us)

    def note_outage(self, status, faulty, since_us):
        """Records, by home and f, the rings that had over f members among these sites and servers. Only they owed no answer."""
        out = {server["name"] for server in status.get("servers", []) if {server["name"], server["site"]} & set(faulty)}
        rings = [[ring["home"], ring["faults"]] for ring in status.get("rings", []) if len(out & set(ring["members"])) > ring["faults"]]
        line = {"op": "order", "by": "operator", "project": None, "outcome": "ok", "start_us": since_us, "end_us": now_us()}
        self.history.add({**line, "without_quorum": rings})

    def survey(self):
        """Records each ring's sites, and what `keel status` says that the catalog has decided."""
        line = {"op": "survey", "by": "operator", "start_us": now_us()}
        status = self.status()[1]
        sites = {server["name"]: server["site"] for server in status.get("servers", [])}
        rings = [{**ring, "sites": [sites.get(name, name) for name in ring["members"]]} for ring in status.get("rings", [])]
        decisions = [finding for finding in status.get("findings", []) if ", because " in finding["text"]]
        self.history.add({**line, "end_us": now_us(), "outcome": "ok" if status else "failed", "rings": rings, "decisions": decisions})

    def locate_cuts(self, projects, since_us):
        """Records where the policy has split these projects, which shows in the ring that certifies each file."""

        def ring_of(project, path):
            code, output, _ = keel(self.owner, "stat", f"keel://{project}/{path}")
            return None if code else json.loads(output)["certificate"]["ring"]

        cuts = []
        for project in projects:
            rings = [ring_of(project, path) for path in PATHS]  # A deleted file shows none, so a cut may be on either side.
            cuts += [(project, PATHS[at]) for at in range(1, len(PATHS)) if not set(rings[:at]) & set(rings[at:]) - {None}]
        line = {"op": "order", "by": "operator", "project": None, "outcome": "ok", "start_us": since_us, "end_us": now_us()}
        self.history.add({**line, "found_cuts": cuts, "located": list(projects)})


def note_cuts(line, words):
    """A split at a name must cut there. If the name is already a cut, it has nothing left to do."""
    said = re.findall(r"begins at (\S+?)/(\S+)\.$", line["said"], re.MULTILINE)
    line["cuts"] = [words[3].split("/", 1)] if words[2] == "--at" else said
    if words[2] == "--at" and any(names_another_key(cut, line["cuts"][0]) for cut in said):
        line["wrong"] = "it succeeded, but the ring was split elsewhere"
    if words[2] == "--at" and "one half would have no keys" in line["error"]:
        line["outcome"] = "ok"


def names_another_key(said, asked):
    """`split` prints a project's id if it cannot read the project's name. The audit's names all begin with `audit-`."""
    return said[1] != asked[1] or (said[0].startswith("audit-") and said[0] != asked[0])


def note_plans(line, output):
    """Records the servers that `recover` lists for each ring, under each of its headings."""
    line["plans"] = []
    for ring, text in re.findall(r"^ring (\S+) .*\n((?:  .*\n)+)", output, re.MULTILINE):
        lists = re.findall(r"^  (survivors|no key|missing|next) +(.*)", text, re.MULTILINE)
        line["plans"].append({"ring": ring, **{heading: [] if names == "none" else names.split(", ") for heading, names in lists}})
    if line["outcome"] == "ok" and not line["plans"] and "nothing to recover" not in output:
        line["wrong"] = "the recorder cannot read the plan of this recovery"


def erase_now_and_then(owner, project, rng, until):
    while time.monotonic() < until:
        file = project, rng.choice(PATHS)
        if (latest := owner.read(file).get("version") or 0) > 1:
            owner.erase(file, max(1, latest - rng.randint(1, 2)))
        time.sleep(3)


def share_and_unshare(operator, guest, project, rng, until):
    """Once either command has succeeded, it holds in every ring of the project."""
    while time.monotonic() < until:
        for words in (["unshare", project, guest.key], ["share", project, guest.key, "--right", "write"]):
            operator.order(*words)
            for path in (PATHS[0], PATHS[-1]):
                guest.update((project, path), rng.randbytes(100), without_right=words[0] == "unshare")
        time.sleep(2)
