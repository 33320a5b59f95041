"""What `keel://` decides for itself, whichever fsspec is installed."""

import io
import os
import sys
import threading
import tomllib
from pathlib import Path

import fsspec
import keel
import pandas
import pytest
from harness import MIB, run


@pytest.mark.parametrize(("compression", "mode"), [("gzip", "wb"), ("infer", "w"), ("bz2", "wb"), ("zip", "w")])
def test_a_compressed_file_is_saved_by_its_close_or_not_at_all(fs, name, compression, mode):
    path, data = f"{name}/a.gz", b"data" if "b" in mode else "data"
    with fs.open(path, mode, compression=compression) as file:
        file.write(data)
    with pytest.raises(keel.Conflict), fs.open(path, mode, compression=compression, if_version=7) as late:
        late.write(data * 2)
    with pytest.raises(KeyError), fs.open(path, mode, compression=compression) as failed:
        failed.write(data * 3)
        raise KeyError
    del late, failed
    assert fs.open(path, mode.replace("w", "r"), compression=compression).read() == data


@pytest.mark.filterwarnings("ignore:.*was not saved")
@pytest.mark.parametrize("file", ["a.csv", "a.csv.gz"])
def test_a_file_that_a_tool_closes_because_of_an_exception_is_not_saved(fs, name, file):
    class Bad:
        def __str__(self):
            raise KeyError

    with pytest.raises(KeyError):
        pandas.DataFrame({"n": [*range(400), Bad()]}).to_csv(f"keel://{name}/{file}", chunksize=10)
    with pytest.raises(KeyError), fsspec.open(f"keel://{name}/{file}", "w", compression="infer") as text:
        text.write("half")
        raise KeyError
    with pytest.raises(KeyError), fsspec.open(f"simplecache::keel://{name}/{file}", "w") as text:
        text.write("half")
        raise KeyError
    assert fs.ls(name) == []


@pytest.mark.filterwarnings("ignore:.*was not saved")
@pytest.mark.parametrize("ending", [GeneratorExit(), SystemExit(0)])
def test_an_exception_that_means_success_never_hides_an_unsaved_file(fs, name, ending):
    def write(opener, **options):
        with opener(f"keel://{name}/a", "w", **options) as text:
            text.write("half")
            yield

    for writing in [write(fsspec.open), write(fs.open), write(fs.open, compression="gzip")]:
        next(writing)
        with pytest.raises(keel.Error, match="not saved"):
            writing.throw(ending)
    assert fs.ls(name) == []


def test_a_compressor_that_closes_its_file_saves_nothing(fs, name, monkeypatch):
    monkeypatch.setitem(fsspec.compression.compr, "closing", lambda file, mode: io.BufferedWriter(file))
    file = fs.open(f"{name}/a", "wb", compression="closing")
    file.write(b"half"), file.discard()
    assert fs.ls(name) == []


def test_compressed_text_has_its_byte_order_mark(fs, name):
    with fs.open(f"{name}/a", "w", compression="gzip", encoding="utf-16") as file:
        file.write("text")
    assert fs.open(f"{name}/a", compression="gzip").read() == "text".encode("utf-16")


def test_a_file_whose_listed_version_has_gone_is_not_called_missing(fs, name, monkeypatch):
    run("keel", "project", "set", name, "--keep-versions", 0, "--yes")
    fs.pipe(f"{name}/d/a", b"first")

    async def list_and_save(*args, entries=fs._entries, **kwargs):
        listed = await entries(*args, **kwargs)
        run("keel", "cp", "-", f"keel://{name}/d/a", input=b"next")
        return listed

    monkeypatch.setattr(fs, "_entries", list_and_save)
    with pytest.raises(keel.Conflict):
        fs.cat(f"{name}/d/*", on_error="omit")
    with pytest.raises(keel.Conflict):
        fs.copy(f"{name}/d", f"{name}/e", recursive=True, on_error="ignore")


def test_a_handler_of_an_exception_can_save(fs, project):
    log = project.create("log")
    try:
        raise KeyError
    except KeyError:
        log.commit()
        pandas.DataFrame({"n": [1]}).to_csv(f"keel://{project.name}/report")
    assert [entry.path for entry in project.list()] == ["log", "report"]


def test_a_writer_that_another_thread_discards_is_not_saved(project):
    writer = project.create("a")
    discarding, native = threading.Thread(target=writer.discard), writer._opened

    class Overtaken:
        commit = native.commit

        def write(self, data):
            if not discarding.ident:
                discarding.start()
                discarding.join(1)
            return native.write(data)

    writer._opened = Overtaken()
    writer.write(bytes(MIB))
    discarding.join()
    with pytest.raises(ValueError, match="closed"):
        writer.commit()
    assert list(project.list()) == []


def test_a_download_stays_in_its_folder(fs, name, tmp_path):
    for folder in ["work/out", "raw"]:
        (tmp_path / folder).mkdir(parents=True)
    (tmp_path / "work/out/link").symlink_to("../../raw")
    run("keel", "cp", "--yes", "-", f"keel://{name}/dots/../../thesis", input=b"theirs")
    fs.pipe(f"{name}/links/link/thesis", b"theirs")
    for source in ["dots/", "dots/**", "links/"]:
        with pytest.raises(keel.Error, match="nothing was fetched"):
            fs.get(f"{name}/{source}", str(tmp_path / "work/out"), recursive=True)
    assert list(tmp_path.rglob("thesis")) == []


def test_each_call_works_from_one_listing(fs, name, tmp_path, monkeypatch):
    """Another release is published after every listing."""
    top, releases, entries = f"{name}/r", [], fs._entries

    def publish():
        releases.append(len(releases))
        for folder in ["index", f"part-{releases[-1]}"]:
            (tmp_path / f"{releases[-1]}/{folder}").mkdir(parents=True)
            (tmp_path / f"{releases[-1]}/{folder}/data").write_text(str(releases[-1]))
        run("keel", "publish", tmp_path / str(releases[-1]), f"keel://{top}")

    async def list_and_publish(path, *args, **kwargs):
        listed = await entries(path, *args, **kwargs)
        if path.startswith(top):
            publish()
        return listed

    def release():
        return {f"{folder}/data": b"%d" % releases[-1] for folder in ["index", f"part-{releases[-1]}"]}

    def below(folder, files):
        return {path.removeprefix(f"{folder}/"): data for path, data in files.items()}

    publish()
    monkeypatch.setattr(fs, "_entries", list_and_publish)
    assert [f"{top}/{path}" for path in release()] == fs.glob(f"{top}/*/data")
    assert [f"{top}/{path}" for path in release()] == [f"{at}/{it}" for at, _, files in fs.walk(top) for it in files]
    assert release() == below(top, fs.cat(f"{top}/*/data"))
    expected, _ = release(), fs.copy(f"{top}/*", f"{name}/copy", recursive=True)
    assert expected == below(f"{name}/copy", fs.cat(f"{name}/copy", recursive=True))
    expected, _ = release(), fs.get(top, out := str(tmp_path / "out"), recursive=True)
    assert expected == below(out, {str(path): path.read_bytes() for path in Path(out).glob("*/*")})


def test_a_snapshot_is_fetched_whole(fs, name, tmp_path):
    fs.pipe(f"{name}/d/a", b"then")
    run("keel", "snapshot", "create", f"keel://{name}", "v1")
    run("keel", "project", "set", name, "--keep-versions", 0, "--yes")
    fs.pipe(f"{name}/d/a", b"now")
    fs.get(f"{name}@v1/d", str(tmp_path), recursive=True)
    assert (tmp_path / "d/a").read_bytes() == b"then"


def test_only_a_snapshot_itself_can_be_called_absent(fs, name):
    fs.pipe(f"{name}/a", b"")
    assert not fs.exists(f"{name}@v1") and not fs.isdir(f"{name}@v1/")
    run("keel", "snapshot", "create", f"keel://{name}", "v1")
    assert fs.exists(f"{name}@v1") and fs.isdir(f"{name}@v1/")
    with pytest.raises(keel.NoLongerKept):
        fs.exists(f"{name}@never/a")


def test_a_path_means_what_was_named(fs, name):
    fs.pipe({f"{name}/{path}": path.encode() for path in ["s[1]", "s1", "d/1.t", "d/e/2.t"]})
    assert fs.cat(f"{name}/s[1]") == b"s[1]"
    fs.mv(f"{name}/s[1]", f"{name}/out")
    fs.rm(f"{name}/d/**/*.t", maxdepth=1)
    fs.mv(f"/{name}/d", f"{name}/moved", recursive=True)
    assert fs.find(name) == [f"{name}/{path}" for path in ["moved/e/2.t", "out", "s1"]]
    fs.rm(f"{name}/*/", recursive=True)
    assert list(fs.cat([f"{name}/*", f"{name}/*.none"])) == [f"{name}/out", f"{name}/s1"]


def test_an_option_that_would_be_ignored_is_refused(fs, name):
    fs.pipe({(a := f"{name}/a"): b"a", (b := f"{name}/b"): b"b"})
    for call, arguments in [(fs.open, [b, "wb"]), (fs.pipe_file, [b, b""]), (fs.copy, [a, b]), (fs.mv, [a, b])]:
        with pytest.raises(TypeError, match="if_absent"):
            call(*arguments, if_absent=True)
    with pytest.raises(TypeError, match="if_version"):
        fs.rm(name, recursive=True, if_version=7)
    with pytest.raises(TypeError, match="mode"):
        fs.cp_file(a, b, mode="create")
    with pytest.raises(TypeError, match="version"):
        fs.open(b, "wb", version=1)
    assert fs.cat([a, b]) == {a: b"a", b: b"b"}


def test_all_that_holds_with_the_oldest_fsspec():
    tests = Path(__file__).parent
    [needed] = tomllib.loads((tests / "../../../pyproject.toml").read_text())["project"]["dependencies"]
    [oldest] = Path(os.environ["OLDEST_FSSPEC"]).glob(f"lib/*/site-packages/{needed.replace('>=', '-')}.*")
    path = f"{oldest.parent}:{os.environ.get('PYTHONPATH', '')}"
    files = [__file__, tests / "test_caches.py", tests / "test_several_updates.py"]
    # pandas asks for a later one.
    chosen = "not (oldest or a_tool_closes or a_handler)"
    run(sys.executable, "-m", "pytest", "-n0", *files, "-k", chosen, env=os.environ | {"PYTHONPATH": path})
