"""A call changes what it was given, all of it, and nothing else."""

import asyncio
import os
import shutil
import signal
import subprocess
import sys
import threading
from functools import partial

import fsspec
import keel
import pytest
import zarr
from harness import pipe_by_any_name, run


def test_brackets_in_a_name_reach_no_neighbour(fs, name):
    fs.pipe({f"{name}/run1/k": b"1", f"{name}/set1/k": b"1", f"{name}/set[1]/other": b"2"})
    with pytest.raises(keel.NotFound):
        fs.rm(f"{name}/run[1-3]", recursive=True)
    with pytest.raises(keel.NotFound):
        fs.mv(f"{name}/run[1-3]/k", f"{name}/out")
    with pytest.raises(keel.NotFound):
        fs.rm(f"{name}/run?", recursive=True)
    with pytest.raises(keel.NotFound):
        fs.get_mapper(f"{name}/run1").delitems(["*"])
    for mapper in [fs.get_mapper(f"{name}/run[1]"), fsspec.get_mapper(f"keel://{name}/set[1]")]:
        assert mapper.get("k") is None
    fs.rm(f"{name}/set[1]/*")
    assert fs.find(name) == [f"{name}/run1/k", f"{name}/set1/k"]


def test_put_saves_each_file_that_it_is_given_or_fails(fs, name, tmp_path):
    for file in ["s[1]", "s1", "report [final]"]:
        (tmp_path / file).write_text(file)
    fs.put(str(tmp_path / "s[1]"), f"{name}/one/")
    fs.put([str(tmp_path / "s1"), str(tmp_path / "report [final]")], f"{name}/two/")
    with pytest.raises(FileNotFoundError):
        fs.put([str(tmp_path / "s1"), str(tmp_path / "none [x]")], f"{name}/three/")
    (tmp_path / "link").symlink_to(tmp_path.parent)
    with pytest.raises(keel.Invalid, match="link to a folder"):
        fs.put(str(tmp_path), f"{name}/four", recursive=True)
    assert fs.find(name) == [f"{name}/{path}" for path in ["one/s[1]", "two/report [final]", "two/s1"]]


def test_put_of_a_folder_leaves_out_the_users_key(fs, name, tmp_path):
    (tmp_path / "profile").mkdir()
    for file in ["user.key", "founding.keel"]:
        shutil.copy(f"{os.environ['KEEL_HOME']}/{file}", tmp_path / "profile")
    run("keel", "back-up-key", tmp_path / "backup")
    shutil.copy(tmp_path / "profile/user.key", tmp_path / "copy")
    (tmp_path / "data").write_text("0" * 64)
    with pytest.warns(RuntimeWarning, match="secret key"):
        fs.put(f"{tmp_path}/", name, recursive=True)
    assert fs.find(name) == [f"{name}/data"]


@pytest.mark.parametrize("form", [str, str.split])
@pytest.mark.parametrize("verb", ["mv", "copy"])
def test_a_folder_keeps_its_permissions_and_its_empty_folders(fs, name, tmp_path, verb, form):
    (tmp_path / "study/empty").mkdir(parents=True)
    (tmp_path / "study/own").mkdir(mode=0o700)
    (tmp_path / "study/own/a").write_text("x")
    run("keel", "sync", tmp_path / "study", f"keel://{name}/study")
    getattr(fs, verb)(form(f"{name}/study"), form(f"{name}/new"), recursive=True)
    run("keel", "sync", f"keel://{name}/new", tmp_path / "back")
    assert (tmp_path / "back/empty").is_dir() and (tmp_path / "back/own").stat().st_mode & 0o777 == 0o700
    assert fs.exists(f"{name}/study") == (verb == "copy")


def test_a_final_slash_names_the_folder_and_not_the_file(fs, name):
    pipe_by_any_name(fs, {f"{name}/x": b"", f"{name}/x/a": b""})
    fs.rm(f"{name}/x/", recursive=True)
    with pytest.raises(keel.NotFound):
        fs.rm(f"{name}/x/", recursive=True)
    assert fs.find(name) == [f"{name}/x"]


def test_mode_x_reports_no_conflict_on_a_stale_answer(fs, name, monkeypatch):
    monkeypatch.setattr(fs, "exists", lambda path: True)
    fs.open(f"{name}/lock", "xb").close()
    with pytest.raises(keel.Conflict):
        fs.open(f"{name}/lock", "xb")


def test_an_interrupt_ends_the_call_in_the_background_too(fs, name, monkeypatch):
    fs.pipe(f"{name}/d/a", b"")
    ended = threading.Event()

    async def list_for_ever(*_, **__):
        os.kill(os.getpid(), signal.SIGUSR1)
        try:
            await asyncio.Event().wait()
        finally:
            ended.set()

    monkeypatch.setattr(fs, "_entries", list_for_ever)
    signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        fs.rm(f"{name}/d", recursive=True)
    assert ended.wait(120)


def test_a_copy_of_a_list_is_whole_or_fails(fs, name):
    fs.pipe({f"{name}/a/x": b"a", f"{name}/b/x": b"b"})
    folders = [f"{name}/a", f"{name}/b"]
    with pytest.raises(keel.Invalid):
        fs.copy(folders, f"{name}/out/", recursive=True)
    with pytest.raises(keel.NotFound):
        fs.copy([folders[0], f"{name}/none"], f"{name}/out/", recursive=True)
    fs.copy(folders, [f"{name}/out/1", f"{name}/out/2"], recursive=True)
    assert fs.cat(f"{name}/out", recursive=True) == {f"{name}/out/1/x": b"a", f"{name}/out/2/x": b"b"}


def test_put_fails_for_a_folder_that_it_cannot_list(fs, name, tmp_path, monkeypatch):
    def deny(real):
        return lambda path: real("/none/such" if str(path).endswith("locked") else path)

    (tmp_path / "locked").mkdir()
    (monkeypatch.setattr(os, "listdir", deny(os.listdir)), monkeypatch.setattr(os, "scandir", deny(os.scandir)))
    with pytest.raises(OSError, match="none/such"):
        fs.put(str(tmp_path), name, recursive=True)


def test_local_links_lead_no_put_or_get_astray(fs, name, tmp_path):
    (tmp_path / "runs/7").mkdir(parents=True), (tmp_path / "work").mkdir()
    (tmp_path / "work/latest").symlink_to("../runs/7")
    (tmp_path / "runs/f").write_text("meant"), (tmp_path / "work/f").write_text("other")
    fs.put(f"{tmp_path}/work/latest/../f", f"{name}/d/latest/f")
    fs.put([f"{tmp_path}/runs"], [f"{name}/d/"], recursive=True)
    assert list(fs.cat(name, recursive=True).values()) == [b"meant"] * 2
    with pytest.raises(keel.Error, match="nothing was fetched"):
        fs.get([f"{name}/d"], [f"{tmp_path}/work"], recursive=True)


def test_a_dot_means_a_folders_contents_and_a_final_slash_a_place_for_a_file(fs, name, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "a").write_text("a"), (tmp_path / "b").write_text("b")
    for _ in range(2):
        fs.put(".", f"{name}/1", recursive=True)
    fs.put(["a", "b"], [f"{name}/2/"] * 2)
    fs.copy([f"{name}/1/a", f"{name}/1/b"], [f"{name}/3/"] * 2)
    assert fs.find(name) == [f"{name}/{folder}/{file}" for folder in "123" for file in "ab"]


def test_zarr_clears_no_neighbour_of_a_name_with_a_star(fs, name):
    zarr.open_group(f"keel://{name}/run1.zarr", mode="w")
    with pytest.raises(keel.Invalid):
        zarr.open_group(f"keel://{name}/run*.zarr", mode="w")
    zarr.open_group(f"keel://{name}/set*.zarr", mode="w")
    assert fs.ls(name, detail=False) == [f"{name}/run1.zarr", f"{name}/set*.zarr"]


def test_a_name_with_a_final_slash_is_never_the_file_without_it(fs, project):
    project.write("d", b"file")
    file, slashed = f"{project.name}/d", f"{project.name}/d/"
    with pytest.raises(keel.NotFound):
        fs.cat(slashed)
    for save in [partial(fs.put_file, __file__), partial(fs.cp_file, file), partial(fs.open, mode="wb"), fs.touch]:
        with pytest.raises(IsADirectoryError):
            save(f"{project.name}/into/")
    pipe_by_any_name(fs, {slashed: b"odd"})
    assert fs.cat(project.name, recursive=True) == {file: b"file", slashed: b"odd"}


@pytest.mark.parametrize("form", [str, str.split])
def test_a_folder_cannot_move_into_itself(fs, name, form):
    fs.pipe(f"{name}/d/a", b"")
    with pytest.raises(keel.Invalid, match="into itself"):
        fs.mv([f"{name}/d"], form(f"{name}/d/s"), recursive=True)
    assert fs.find(name) == [f"{name}/d/a"]


def test_a_file_with_a_folders_name_is_not_left_out(fs, name, tmp_path):
    (tmp_path / "t/x").mkdir(parents=True), (tmp_path / "t/x/f").write_text("f")
    run("keel", "cp", "-r", tmp_path / "t", f"keel://{name}/t")
    pipe_by_any_name(fs, {f"{name}/t/x": b"x"})
    assert (fs.find(f"{name}/t"), fs.glob(f"{name}/t/*/")) == ([f"{name}/t/x", f"{name}/t/x/f"], [f"{name}/t/x"])
    for source in ["t", "t/x", "t/*"]:
        with pytest.raises(keel.Invalid, match="both a file and a folder"):
            fs.get(f"{name}/{source}", str(tmp_path / "out"), recursive=True)
    fs.copy(f"{name}/t/x", f"{name}/copy/x", recursive=True)
    fs.mv(f"{name}/t", f"{name}/moved", recursive=True)
    assert list(fs.cat(name, recursive=True).values()) == [b"x", b"f"] * 2
    fs.rm(f"{name}/copy/*", recursive=True)
    assert fs.ls(name, detail=False) == [f"{name}/moved"]


def test_a_download_never_writes_two_names_to_one_file(fs, name, tmp_path, monkeypatch):
    fs.pipe({f"{name}/d/Run/a": b"1", f"{name}/d/run/A": b"2"})
    fs.get(f"{name}/d", str(tmp_path / "exact"), recursive=True)
    assert sorted(path.name for path in (tmp_path / "exact").rglob("*")) == ["A", "Run", "a", "run"]

    def exists_in_any_case(path):
        return str(path).lower() in {str(it).lower() for it in tmp_path.rglob("*")}

    with monkeypatch.context() as patch, pytest.raises(keel.Local, match="for one name"):
        patch.setattr(type(tmp_path), "exists", exists_in_any_case)
        fs.get(f"{name}/d", str(tmp_path / "loose"), recursive=True)


def test_a_download_is_on_the_disk_before_it_replaces_a_file(fs, name, tmp_path, monkeypatch):
    fs.pipe(f"{name}/a", b"new!"), (tmp_path / "a").write_text("old")
    synced = []
    monkeypatch.setattr(os, "fsync", lambda file: synced.append((os.fstat(file).st_size, (tmp_path / "a").read_text())))
    fs.get(f"{name}/a", str(tmp_path / "a"))
    assert synced == [(4, "old")]


@pytest.mark.xfail(strict=True, reason="a limit of Python, in guarantees.md")
def test_fsspecs_open_never_takes_a_folder_for_the_file_of_its_name(fs, name):
    fs.pipe(f"{name}/x", b"file")
    with pytest.raises(IsADirectoryError), fsspec.open(f"keel://{name}/x/", "wb"):
        pass


@pytest.mark.parametrize("pattern", ["", "*"])
def test_a_put_names_a_pipe_and_does_not_wait_for_it(fs, name, tmp_path, pattern):
    (tmp_path / "a").touch(), os.mkfifo(tmp_path / "pipe")
    put = f"import fsspec; fsspec.filesystem('keel').put('{tmp_path}/{pattern}', '{name}/d', recursive=True)"
    ended = subprocess.run([sys.executable, "-c", put], capture_output=True, timeout=120)
    assert b"is a pipe" in ended.stderr and fs.find(name) == []


def test_no_download_makes_a_folder_that_a_shell_was_meant_to_expand(fs, name, tmp_path, monkeypatch):
    fs.pipe(path := f"{name}/a", b"bytes")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    for call in [fs.get, fs.get_file, lambda path, to: fs.get([path], [to])]:
        for to in ["$HOME/a", "${DATA}/a", "~nobody-here/a"]:
            with pytest.raises(keel.Invalid, match="no shell has expanded"):
                call(path, to)
        call(path, "~/a")
        (tmp_path / "home/a").unlink()
    fs.get(path, "./$a")
    assert sorted(os.listdir()) == ["$a", "home"]


def test_a_copy_keeps_a_pair_and_makes_no_other(fs, name):
    """GU2."""
    pipe_by_any_name(fs, {f"{name}/src/{path}": b"" for path in ["p", "p/q", "other/f"]})
    fs.pipe({f"{name}/to/other": b"", f"{name}/file": b""})
    for target in ["to", "file"]:
        with pytest.raises(OSError, match="in the way|another path has changed"):
            fs.copy(f"{name}/src/", f"{name}/{target}/", recursive=True)
    assert not {f"{name}/to/other/f", f"{name}/file/p", f"{name}/file/p/q"} & set(fs.find(name))
