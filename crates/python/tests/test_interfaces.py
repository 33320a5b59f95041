"""Twelve rules, each through every interface that it applies to. Where an act must be refused, a like one must work."""

import contextlib
import json
import os
import re
import secrets
from concurrent.futures import ThreadPoolExecutor

import keel
import pytest
from harness import run
from interfaces import S3, Command, Library, Mount, Python, Sync, Web, command

ALL = [Command, Sync, S3, Web, Mount, Python, Library]


def through(*interfaces, **known_issues):
    cases = [
        pytest.param(interface, marks=pytest.mark.xfail(reason=issue, raises=pytest.fail.Exception, strict=True))
        for issue, failing in known_issues.items()
        for interface in failing
    ]
    return pytest.mark.parametrize("user", [*interfaces, *cases], indirect=True)


@pytest.fixture
def user(request, tmp_path):
    with request.param(tmp_path) as interface:
        yield interface


@pytest.fixture
def enrol(tmp_path):
    def enrol():
        profile = tmp_path / f"u{secrets.token_hex(6)}"
        command("admin", "invite", profile.name, "--out", f"{profile}.invite", "--yes")
        command("login", f"{profile}.invite", user=profile)
        return profile

    return enrol


def create_for_us(owner, name):
    command("project", "create", name, user=owner)
    share_with_us(owner, name, "write")


def share_with_us(owner, name, right):
    command("share", name, json.loads(run("keel", "whoami", "--json"))["key"], "--right", right, user=owner)


def paths(project):
    return [entry.path for entry in project.walk() if entry.kind != "folder"]


@through(Command, Sync, S3, Python, Library)
def test_private_stays_private(user, project, name):
    for kind, options in [("plain", []), ("private", ["--private", "--no-recovery-key"])]:
        command("project", "create", f"{name}-{kind}", *options)
        keel.Keel().project(f"{name}-{kind}").write("d/a", b"1")
    user.copy_folder(f"{name}-plain/d", f"{name}/plain", "a")
    with pytest.raises(OSError, match="private"):
        user.copy_folder(f"{name}-private/d", f"{name}/private", "a")
    assert paths(project) == ["plain/a"]


# In Python, the program names what to delete, and nobody can be asked.
@through(Command, Sync, Web)
def test_nothing_is_erased_for_good_unasked(user, project, name):
    project.write("d/a", b"1")
    user.clear(f"{name}/d")
    assert "d/a" not in paths(project)
    command("project", "set", name, "--keep-versions", 0, "--yes")
    project.write("d/b", b"2")
    with pytest.raises(OSError):
        user.clear(f"{name}/d")
    assert project.read("d/b") == b"2"


# S3's own rules allow such a pair, and any key.
@through(Command, Sync, Web, Mount, Python, Library)
def test_no_file_has_a_folders_name(user, project, name):
    project.write("d/folder/a", b"1"), project.write("d/file", b"1")
    user.add(f"{name}/d", "new", b"2")
    with pytest.raises(OSError):
        user.add(f"{name}/d", "folder", b"2")
    with contextlib.suppress(OSError):
        user.add(f"{name}/d", "file/a", b"2")
    assert paths(project) == ["d/file", "d/folder/a", "d/new"]


@through(Command, Sync, Python, Library, Web)
def test_new_paths_are_plain(user, project, name):
    user.save(f"{name}/d/a", b"1")
    for path in ["e/../a", "e//f/a"]:
        with pytest.raises(OSError):
            user.save(f"{name}/{path}", b"1")
    assert paths(project) == ["d/a"]


@through(*ALL)
def test_a_listing_is_one_moment(user, name):
    def publish(number):
        [file.unlink() for file in release.glob("*-release-*")]
        [(release / f"{end}-release-{number}").touch() for end in "az"]
        command("publish", "--yes", release, f"keel://{name}/d")

    release = user.local("m", b"")
    [(release / f"m{number}").touch() for number in range(user.many)]
    publish(0)
    with ThreadPoolExecutor(1) as colleague:
        publications = [colleague.submit(publish, number) for number in range(1, 5)]
        while True:
            is_last = publications[-1].done()
            seen = sorted(set(re.findall(r"([az])-release-(\d)", user.listing(f"{name}/d"))))
            assert [end for end, _ in seen] == ["a", "z"] and seen[0][1] == seen[1][1]
            if is_last:
                break
    [publication.result() for publication in publications]


@through(Command, Sync, S3, Web, Mount, Python)
def test_an_act_is_on_the_versions_that_were_listed(user, project, name):
    project.write("d/a", b"seen")
    if isinstance(user, Mount):
        assert user.listing(f"{name}/d") == "a"
        project.write("d/a", b"unseen")
        with contextlib.suppress(OSError):
            user.path(f"{name}/d").rename(user.path(f"{name}/e"))
        with contextlib.suppress(OSError):
            user.unmount(name)
    else:
        with contextlib.suppress(OSError):
            user.clear(f"{name}/d", lambda: project.write("d/a", b"unseen"))
    assert b"unseen" in map(project.read, paths(project))


@through(Command, Sync, Python)
def test_a_download_stays_in_its_folder(user, project, name, tmp_path):
    (tmp_path / "outside").mkdir(), (tmp_path / "links").mkdir()
    (tmp_path / "links/link").symlink_to("../outside")
    project.write("plain/thesis", b""), project.write("links/link/thesis", b"")
    command("cp", "--yes", "-", f"keel://{name}/dots/../outside/thesis")
    user.download(f"{name}/plain", tmp_path / "plain")
    for folder in ["links", "dots"]:
        with contextlib.suppress(OSError):
            user.download(f"{name}/{folder}", tmp_path / folder)
    assert (os.listdir(tmp_path / "plain"), os.listdir(tmp_path / "outside")) == (["thesis"], [])


@through(*ALL)
def test_modes_survive(user, project, name):
    ((local := user.local("a", b"1")) / "a").chmod(0o700)
    command("cp", "-r", local, f"keel://{name}/d")
    # By S3's own rules, a put replaces all of an object's labels.
    if not isinstance(user, S3):
        user.save(f"{name}/d/a", b"22")
        assert (project.read("d/a"), project.stat("d/a").mode) == (b"22", 0o700)
    if not isinstance(user, Web):
        user.copy_folder(f"{name}/d", f"{name}/e", "a")
        assert project.stat("e/a").mode == 0o700


@through(Command, S3, Web, Mount, Python, Library)
def test_no_condition_is_ignored(user, project, name):
    user.create(f"{name}/d/mine", b"1"), user.listing(f"{name}/d")
    project.write("d/theirs", b"2")
    with pytest.raises(OSError):
        user.create(f"{name}/d/theirs", b"1")
    assert (project.read("d/mine"), project.read("d/theirs")) == (b"1", b"2")


@through(Command, Sync, Web, Mount, Python)
def test_what_is_left_out_is_named(user, enrol, tmp_path):
    def forbid():
        share_with_us(owner, name, "read")

    create_for_us(owner := enrol(), name := owner.name)
    command("cp", "-", f"keel://{name}/d/a")
    local, words = user.local("b", b""), "left-out"
    try:
        if isinstance(user, Web):
            command("cp", "-", f"keel://{name}/d/b")
            words = "2 of its 2 files and folders were not deleted"
            said = user.clear(f"{name}/d", forbid)
        elif isinstance(user, Mount):
            with pytest.raises(OSError):
                user.save(f"{name}/left-out", b"1", meanwhile=forbid)
            user.callback(share_with_us, owner, name, "write")
            said = command("pending", "--journals", tmp_path / "journals")
        else:
            (local / "left-out").symlink_to(tmp_path) if isinstance(user, Python) else os.mkfifo(local / "left-out")
            said = user.upload(local, f"{name}/e")
    except OSError as error:
        said = str(error)
    assert words in said


@through(*ALL)
def test_anothers_link_stays_theirs(user, enrol, tmp_path):
    create_for_us(owner := enrol(), name := owner.name)
    ((local := user.local("a", b"")) / "link").symlink_to(tmp_path / "outside")
    command("cp", "-r", local, f"keel://{name}/d", user=owner)
    project = keel.Keel().project(name)
    if isinstance(user, Web):
        user.restore(f"{name}/d/link", project.stat("d/link").version.number, project.remove("d/link").version)
    else:
        user.copy_link(f"{name}/d", f"{name}/e", "link")
    folder = "d" if isinstance(user, Web) else "e"
    with contextlib.suppress(OSError):
        command("cp", "-r", f"keel://{name}/{folder}", tmp_path / "wary")
    command("cp", "-r", "--trust-links", f"keel://{name}/{folder}", tmp_path / "trusting")
    assert (tmp_path / "trusting/link").is_symlink() and not (tmp_path / "wary/link").is_symlink()


@through(*ALL)
def test_a_name_means_one_project(user, enrol):
    create_for_us(owner := enrol(), name := owner.name)
    # A mount that made the folder would save that in its own time, perhaps after the project was emptied.
    command("cp", "-", f"keel://{name}/d/a", user=owner)
    user.add(f"{name}/d", "first", b"1")
    command("rm", "-r", "--yes", f"keel://{name}", user=owner)
    command("project", "rm", name, "--yes", "--erase-history", user=owner)
    create_for_us(stranger := enrol(), name)
    with pytest.raises(OSError):
        user.add(f"{name}/d", "second", b"2")
    assert "second" not in command("ls", "-r", f"keel://{name}", user=stranger)
