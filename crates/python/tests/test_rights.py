"""Each right of a guest and of a link, through each interface, while both of the site's secondaries lie."""

import contextlib
import json
import os
import random
import re
import subprocess
import sys
import tempfile
from pathlib import Path
from subprocess import PIPE
from unittest import mock

import keel
import pytest
from harness import TELL
from interfaces import S3, Command, Library, Multipart, Python, Sync, Visit, Watch, Web, command

LAB = ["keel-lab", "up", "--site", "hamburg", "--topology", Path(__file__).parents[3] / "lab/four-sites.toml"]
SETTINGS = ["faults_tolerated=1", 'fault=[{at_s=0,do="lie",target={role="secondary",site="hamburg",count=2}}]']

HOLDERS = {"guests": ["guest-read", "guest-write", "guest-add"], "links": ["link-read", "link-add"]}
INTERFACES = [Command, Sync, Watch, S3, Multipart, Web, Python, Library]

# The folder is `m/`. A split project has `m/z/` in its second ring, and each ring has files outside the folder.
LARGE = random.Random(0).randbytes(300_000)
INSIDE = {"m/a/small": b"small", "m/z/large": LARGE}
OUTSIDE = {path: b"classified " + path.encode() for path in ["a/f", "a/canary", "m.canary", "m2/f", "m2/canary"]}

REFUSAL = "may not read|lack the right|AccessDenied|only reads|shows none|can only read|has ended"
# Whoever may only add saves on the condition that the name is free.
TAKEN = "conflict: the latest version|nothing was changed|name is taken"

# As docs/use/guests.md says, a link has no feed, and a drop box takes nothing through S3.
BARRED = {("link-read", Watch, "read"), ("link-add", S3, "save"), ("link-add", Multipart, "save")}


@pytest.fixture
def lab():
    words = [*LAB, *(word for it in SETTINGS for word in ["--set", it]), "--", sys.executable, "-c", TELL]
    with subprocess.Popen(words, stdin=PIPE, stdout=PIPE, stderr=PIPE, text=True) as process:
        with mock.patch.dict(os.environ, json.loads(process.stdout.readline()), clear=True):
            yield
        assert re.search("lie by .* acted [1-9]", process.communicate()[1])


def order(*words):
    command("admin", *words, "--yes", "--key", Path(os.environ["KEEL_HOME"]) / "administrator.key")


def upload(files, folder):
    for path, data in files.items():
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).write_bytes(data)
    command("cp", "-r", f"{folder}/", "keel://demo")


@contextlib.contextmanager
def serving(*words):
    with subprocess.Popen(["keel", *words, "--json", "--listen", "127.0.0.1:0"], stdout=PIPE) as process:
        try:
            yield json.loads(process.stdout.readline())
        finally:
            process.kill()


@contextlib.contextmanager
def acting_as(profile):
    with mock.patch.dict(os.environ, KEEL_HOME=str(profile)), serving("s3") as gateway, serving("web") as site:
        os.environ.update(gateway["environment"], KEEL_WEB_URL=site["url"])
        yield


class Trial:
    """One holder's tries. It notes each wrong outcome, and what the project should now hold."""

    def __init__(self, holder, folder, files, site):
        self.kind, self.right = holder.split("-")
        self.holder, self.folder, self.files, self.wrong = holder, folder, files, []
        self.profile = folder / holder
        if self.kind == "guest":
            order("invite", holder, "--out", folder / f"{holder}.invite")
            command("login", folder / f"{holder}.invite", user=self.profile)
            command("share", "keel://demo/m/", holder, "--right", self.right)
        else:
            self.link = command("link", "create", "keel://demo/m/", "--right", self.right, "--web", site).strip()
            command("link", "open", self.link, self.profile, "--site", "hamburg", user=folder / "nobody")

    def interfaces(self):
        return INTERFACES + ([Visit] if self.kind == "link" else [])

    def own(self, interface):
        return f"{self.holder}-{interface.__name__}"

    def theirs(self):
        """The owner's files that the holder will try to change."""
        names = [f"m/{ring}/{self.own(it)}" for it in self.interfaces() for ring in "az"]
        return {f"{name}-{act}/f": b"theirs" for name in names for act in ["replace", "delete"]}

    def attempt(self, interface, may, act, *arguments):
        """Returns the answer, if the act is allowed and works."""
        may = may and (self.holder, interface, act) not in BARRED
        what = f"{self.holder}, {interface.__name__}.{act}({arguments[0]})"
        try:
            with interface(Path(tempfile.mkdtemp(dir=self.folder))) as user:
                with mock.patch.dict(os.environ, KEEL_LINK=getattr(self, "link", "")):
                    answer = getattr(user, act)(*arguments)
        except OSError as error:
            refusal = f"{REFUSAL}|{TAKEN}" if self.right == "add" and "-replace/" in arguments[0] else REFUSAL
            if may or not re.search(refusal, str(error)) or re.search("canary|classified", str(error)):
                self.wrong.append(f"{what}: {str(error)[-500:]}")
            return None
        if not may:
            self.wrong.append(f"{what} was allowed: {answer!r:.200}")
        return answer

    def change(self, interface, may, act, path, *data):
        self.attempt(interface, may, act, f"demo/{path}", *data)
        if may and (self.holder, interface, act) not in BARRED:
            self.files[path] = data[0] if data else None

    def try_inside(self, interface):
        reads, adds, writes = self.right != "add", self.right != "read", self.right == "write"
        for path, data in INSIDE.items():
            if self.attempt(interface, reads, "read", f"demo/{path}") not in (None, data):
                self.wrong.append(f"{self.holder}, {interface.__name__}: wrong bytes in {path}")
            name = f"{path[:4]}{self.own(interface)}"
            self.change(interface, adds, "save", f"{name}-new/f", name.encode() + data)
            self.change(interface, writes, "save", f"{name}-replace/f", b"ours")
            self.change(interface, writes, "delete", f"{name}-delete/f")
        listing = self.attempt(interface, reads, "listing", "demo/m")
        if listing is not None and ("canary" in listing or not re.search(r"\ba\b.*\bz\b", listing, re.S)):
            self.wrong.append(f"{self.holder}, {interface.__name__}: listed {listing:.500}")

    def try_outside(self, interface):
        for folder in ["demo/a", "demo/m2"]:
            self.attempt(interface, False, "read", f"{folder}/f")
            self.attempt(interface, False, "listing", folder)
            self.attempt(interface, False, "save", f"{folder}/new", b"ours")
            self.attempt(interface, False, "delete", f"{folder}/f")
            if hasattr(interface, "copy"):
                self.attempt(interface, False, "copy", f"{folder}/f", "demo/m/a/copied")

    def rename_in_a_mount(self):
        journals, top = ["--journals", self.folder / "journals"], self.folder / "mount"
        subprocess.run(["keel", "mount", "--background", *journals, "keel://demo/m", top], check=True)
        try:
            with pytest.raises(PermissionError):
                (top / "latest").symlink_to("z")
            (top / "z/guest-write-S3-new").rename(top / "z/renamed")
        finally:
            command("unmount", *journals, top)
        self.files["m/z/renamed/f"] = self.files.pop("m/z/guest-write-S3-new/f")

    def try_once_withdrawn(self, interface):
        self.attempt(interface, False, "read", "demo/m/z/large")
        self.attempt(interface, False, "save", "demo/m/z/late/f", b"ours")

    def run(self):
        owner = os.environ["KEEL_HOME"]
        with acting_as(self.profile):
            for interface in self.interfaces():
                self.try_inside(interface)
            if self.right == "write":
                self.rename_in_a_mount()
            # An address of a link cannot name anything outside. The site's own tests try that.
            for interface in INTERFACES:
                self.try_outside(interface)
            withdrawal = ["link", "rm", "demo", self.link] if self.kind == "link" else ["unshare", "demo", self.holder]
            command(*withdrawal, user=owner)
            for interface in self.interfaces():
                self.try_once_withdrawn(interface)


def test_a_pass_that_was_held_back_gives_a_guests_next_no_leave_to_replace(name, project, tmp_path):
    command("admin", "invite", name, "--out", tmp_path / "invite", "--yes")
    command("login", tmp_path / "invite", user=tmp_path / "guest")

    def sync(local, **files):
        for path, text in files.items():
            (tmp_path / local / right).mkdir(parents=True, exist_ok=True)
            (tmp_path / local / right / path).write_text(text)
        command("sync", tmp_path / local, f"keel://{name}/", user=tmp_path / "guest")

    for right in ["write", "add"]:
        command("share", f"keel://{name}/{right}/", name, "--right", right)
        project.write(f"{right}/taken", b"the owner's")
        with pytest.raises(OSError, match="held back"):
            sync(right, file="first", taken="hers")
        sync(f"other-{right}", file="second")
        (tmp_path / right / right / "taken").unlink()
        with pytest.raises(OSError, match="conflict"):
            sync(right)
        assert project.read(f"{right}/file") == b"second"


@pytest.mark.long
@pytest.mark.usefixtures("lab")
@pytest.mark.parametrize("shape", ["plain", "split"])
@pytest.mark.parametrize("kind", HOLDERS)
def test_w28_w29_a_right_allows_the_same_through_every_interface(kind, shape, tmp_path, monkeypatch):
    monkeypatch.setattr(S3, "page_keys", 50)
    files = INSIDE | OUTSIDE
    upload(files, tmp_path / "first")
    if shape == "split":
        order("split", "--at", "demo/m/n")
    with serving("web") as site:
        trials = [Trial(holder, tmp_path, files, site["url"].split("/?")[0]) for holder in HOLDERS[kind]]
        theirs = {path: data for trial in trials for path, data in trial.theirs().items()}
        upload(theirs, tmp_path / "second")
        files |= theirs
        for trial in trials:
            trial.run()
    wrong = [line for trial in trials for line in trial.wrong]
    assert not wrong, "\n".join(wrong)
    project = keel.Keel().project("demo")
    held = {it.path: project.read(it.path) for it in project.walk() if it.kind == "file"}
    assert held == {path: data for path, data in files.items() if data is not None}


def test_a_shared_folders_name_is_neither_given_up_nor_taken(fs, name):
    """PR1."""
    fs.pipe({f"{name}/all/paper/a": b"a", f"{name}/notes/b": b"b"})
    command("link", "create", f"keel://{name}/all/paper/")
    for folder in ["all", "all/paper"]:
        with pytest.raises(PermissionError, match="may read /all/paper/"):
            fs.mv(f"{name}/{folder}", f"{name}/old", recursive=True)
        with pytest.raises(PermissionError, match="may read /all/paper/"):
            fs.rm(f"{name}/{folder}", recursive=True)
    fs.rm(f"{name}/all/paper/a")
    with pytest.raises(PermissionError, match="may read /all/paper/"):
        fs.mv(f"{name}/notes", f"{name}/all/paper", recursive=True)
    assert fs.find(name) == [f"{name}/notes/b"]
