"""Keel's rules hold through fsspec's caches and mappers."""

import asyncio
import contextlib
import os
import pickle
import sys
import threading
import zipfile
from concurrent.futures import ThreadPoolExecutor

import fsspec
import h5py
import keel
import pytest
import zarr
from fsspec.implementations.cached import LocalTempFile
from harness import pipe_by_any_name, run


@pytest.fixture(params=["simplecache", "filecache"])
def cache(request, fs, tmp_path):
    yield fsspec.filesystem(request.param, fs=fs, cache_storage=str(tmp_path / "cache"))
    assert list(tmp_path.glob("cache/.keel-*")) == []


def append(fs, path, line, mode="ab"):
    with fs.open(path, mode) as file:
        "+" in mode and file.seek(0, os.SEEK_END)
        file.write(line)


def test_an_append_through_a_cache_drops_nobodys_line(fs, cache, name):
    path = f"{name}/log"
    fs.pipe(path, b"0", metadata={"s3cmd-attrs": "md5:0"})
    for mode in ["ab", "r+b", "a+b"]:
        for around in [contextlib.nullcontext(), cache.transaction]:
            cache.cat(path), append(fs, path, b"1")
            with around:
                append(cache, path, b"2", mode), append(cache, path, b"3", mode)
    with fsspec.open_files(f"{type(cache).protocol}::keel://{path}", "ab") as [file]:
        file.write(b"4")
    assert fs.cat(path) == b"0" + b"123" * 6 + b"4"
    assert not any("s3cmd" in label for label in fs.info(path)["metadata"])


@pytest.mark.parametrize("mode", ["ab", "r+b"])
def test_a_save_while_a_cached_file_is_open_is_a_conflict(fs, cache, name, mode):
    fs.pipe(path := f"{name}/log", b"0")
    for around in [contextlib.nullcontext(), cache.transaction]:
        with pytest.raises(keel.Conflict), around, cache.open(path, mode) as file:
            file.write(b"mine"), append(fs, path, b"1")
    assert cache.cat(path) == b"011"


def test_a_cached_file_can_seek_and_has_a_local_name(fs, cache, name, tmp_path):
    with cache.open(f"{name}/a.h5", "w+b") as file, h5py.File(file, "w") as data:
        data["n"] = [1, 2]
    with cache.open(f"{name}/a.h5", "r+b") as file, h5py.File(file, "r+") as data:
        data["n"][0] = 3
    assert list(h5py.File(cache.open(f"{name}/a.h5"))["n"]) == [3, 2]
    with cache.open(f"{name}/a.zip", "wb") as file:
        with zipfile.ZipFile(tmp_path / "made", "w") as archive:
            archive.writestr("inner", "text")
        os.replace(tmp_path / "made", file.name)
    assert zipfile.ZipFile(fs.open(f"{name}/a.zip")).read("inner") == b"text"


def test_a_cache_never_shows_what_was_not_saved(fs, cache, name):
    fs.pipe(path := f"{name}/a", b"old")
    with pytest.raises(KeyError), cache.open(path, "wb") as file:
        file.write(b"part")
        raise KeyError
    with pytest.raises(keel.Conflict):
        cache.pipe_file(path, b"late", if_version=7)
    with pytest.raises(KeyError), cache.transaction:
        append(cache, path, b"1")
        assert cache.cat(path) == b"old1"
        raise KeyError
    assert cache.cat(path) == fs.cat(path) == b"old"


def test_a_transaction_of_simplecache_reads_what_it_has_written(fs, name):
    cache = fsspec.filesystem("simplecache", fs=fsspec.filesystem("dir", path=name, fs=fs))
    with cache.transaction:
        cache.pipe("d/a", b"new"), append(cache, "b", b"new")
        assert (cache.cat("d/a"), cache.ls("d", detail=False), cache.isdir("d")) == (b"new", ["d/a"], True)
        assert fs.ls(name) == []
    assert fs.find(name) == [f"{name}/b", f"{name}/d/a"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a limit of Python, in guarantees.md")
@pytest.mark.parametrize("call", ["write_bytes", "write_text", "put", "put_file"])
def test_a_caches_transaction_holds_back_every_kind_of_write(fs, cache, name, tmp_path, call):
    fs.pipe(path := f"{name}/a", b"old")
    (tmp_path / "new").write_bytes(b"new")
    arguments = {"write_bytes": (path, b"new"), "write_text": (path, "new")}.get(call, (str(tmp_path / "new"), path))
    with pytest.raises(KeyError), cache.transaction:
        getattr(cache, call)(*arguments)
        raise KeyError
    assert cache.cat(path) == fs.cat(path) == b"old"
    with cache.transaction:
        getattr(cache, call)(*arguments)
        assert fs.cat(path) == b"old"
    assert fs.cat(path) == b"new"


@pytest.mark.parametrize("chain", ["", "simplecache::"])
def test_no_mapper_takes_a_name_for_a_pattern(fs, name, chain):
    fs.pipe(f"{name}/run1/k", b"1")
    for root in ["run[1]", "run*"]:
        mapper = pickle.loads(pickle.dumps(fsspec.get_mapper(f"{chain}keel://{name}/{root}")))
        assert (mapper.get("k"), mapper.getitems(["k"], on_error="omit")) == (None, {})
        with pytest.raises(KeyError):
            del mapper["k"]
        mapper.clear()
        mapper["k"] = b"2"
        assert (mapper.getitems(["k"]), mapper.pop("k"), mapper.get("k")) == ({"k": b"2"}, b"2", None)
    assert fs.find(name) == [f"{name}/run1/k"]


def test_other_stores_keep_fsspecs_caches_and_mappers(fs):
    assert isinstance(fsspec.filesystem("simplecache", target_protocol="memory").open("a", "wb"), LocalTempFile)
    assert type(fsspec.get_mapper("memory://a")) is fsspec.FSMap


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
def test_zarr_through_a_cache_builds_on_its_own_writes(name, kind):
    array = zarr.create_array(f"{kind}::keel://{name}/z", shape=(4,), chunks=(4,), dtype="i4")
    for place in range(4):
        array[place] = place + 1
    assert zarr.open_array(f"keel://{name}/z")[:].tolist() == [1, 2, 3, 4]
    assert array[:].any()
    array[:] = 0
    assert not array[:].any()


def test_a_cache_shows_each_change_that_was_made_through_it(fs, cache, name, tmp_path):
    path, other = f"{name}/d/a", f"{name}/b"
    (tmp_path / "new").write_bytes(b"new"), fs.pipe(other, b"new")
    for change, expected in [
        (lambda: cache.put(str(tmp_path / "new"), path), b"new"),
        (lambda: cache.touch(path), b""),
        (lambda: cache.copy(other, f"keel://{path}"), b"new"),
        (lambda: cache.mv(other, path), b"new"),
        (lambda: cache.rm(path), None),
        (cache.get_mapper(f"{name}/d").clear, None),
    ]:
        cache.pipe(path, b"old")
        with cache.open(path) as copy:
            assert copy.read() == b"old"
        change()
        assert os.path.exists(copy.name)
        assert cache.get_mapper(name).get("d/a") == expected


def test_a_mapper_and_a_cache_never_take_a_folder_for_the_file_of_its_name(fs, cache, name):
    for layer in [fs, cache]:
        pipe_by_any_name(fs, {f"{name}/x": b"file", f"{name}/x/k": b"key"})
        layer.get_mapper(f"{name}/x/").clear()
        with pytest.raises(IsADirectoryError):
            layer.pipe(f"{name}/x/", b"other")
        assert fs.cat(fs.find(name)) == {f"{name}/x": b"file"}


def test_a_caches_pipe_and_a_folders_error_say_what_was_changed(fs, cache, name):
    fs.pipe(old := f"{name}/d/old", b"")
    new = f"{name}/new"
    for call in [lambda: cache.pipe({new: b"", old: b""}, mode="create"), lambda: fs.rm([new, f"{name}/d"])]:
        with pytest.raises(keel.Incomplete) as failure:
            call()
        assert failure.value.changed == [new]


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
@pytest.mark.parametrize("later_folders", [[], ["writable"]])
def test_a_cache_that_an_earlier_run_filled_shows_this_ones_save(fs, name, tmp_path, kind, later_folders):
    fs.pipe(path := f"{name}/a", b"old")
    folders = [str(tmp_path / folder) for folder in ["first", *later_folders]]
    earlier = f"fsspec.filesystem({kind!r}, target_protocol='keel', cache_storage={folders[0]!r}).cat({path!r})"
    run(sys.executable, "-c", "import fsspec; " + earlier)
    fs.pipe(path, b"new")
    cache = fsspec.filesystem(kind, fs=fs, cache_storage=folders)
    assert [cache.cat_file(path), cache.cat(path), cache.cat_file(path)] == [b"new"] * 3
    run("keel", "cp", "-", f"keel://{path}", input=b"not fetched, since a cache still caches")
    assert cache.cat(path) == b"new"


@pytest.mark.parametrize("is_asynchronous", [False, True])
@pytest.mark.parametrize("overlaps", [False, True])
def test_a_fetch_that_is_under_way_hides_no_save(fs, cache, name, monkeypatch, is_asynchronous, overlaps):
    async def slowly(*args, get_file=fs._get_file, **kwargs):
        await get_file(*args, **kwargs)
        if not fetched.is_set():
            fetched.set(), await asyncio.to_thread(saved.wait)

    def read():
        return fsspec.asyn.sync(fs.loop, cache._cat_file, path) if is_asynchronous else cache.cat_file(path)

    if is_asynchronous and not hasattr(type(cache), "_cat_file"):
        pytest.skip("this release of fsspec does not cache such a read")
    fetched, saved = threading.Event(), threading.Event()
    fs.pipe(path := f"{name}/a", b"old")
    monkeypatch.setattr(fs, "_get_file", slowly)
    with ThreadPoolExecutor(1 + overlaps) as pool:
        early = pool.submit(read)
        assert fetched.wait(300)
        fs.pipe(path, b"new")
        late = pool.submit(read)
        saved.set()
    assert (early.result(), late.result(), read()) == (b"old", b"new", b"new")


def test_a_cache_of_blocks_is_refused_and_names_those_that_work(fs, name):
    fs.pipe(f"{name}/a", b"bytes")
    with pytest.raises(keel.Invalid, match="use simplecache"):
        fsspec.open(f"blockcache::keel://{name}/a").open()
