"""`keel://`, beyond fsspec's own tests, and in the tools that use it."""

import fcntl
import random

import duckdb
import fsspec
import h5py
import keel
import numpy
import pandas
import pyarrow.dataset
import pytest
import xarray
from harness import MIB, run
from interfaces import Mount


def contents(fs, folder):
    return {path.removeprefix(f"{folder}/"): fs.cat_file(path) for path in fs.find(folder)}


def test_pandas_pyarrow_and_duckdb(fs, name):
    table = pandas.DataFrame({"day": numpy.arange(3000) % 3, "n": numpy.arange(3000)})
    for file in ["a.csv", "a.csv.gz"]:
        table.to_csv(f"keel://{name}/{file}", index=False)
        assert pandas.read_csv(f"keel://{name}/{file}").equals(table)
    table.to_parquet(f"keel://{name}/a.parquet")
    assert pandas.read_parquet(f"keel://{name}/a.parquet", storage_options={"site": "tokyo"}).equals(table)
    table.to_parquet(f"keel://{name}/days", partition_cols=["day"])
    assert pyarrow.dataset.dataset(f"{name}/days", filesystem=fs).count_rows() == 3000
    database = duckdb.connect(config={"autoinstall_known_extensions": False, "autoload_known_extensions": False})
    database.register_filesystem(fs)
    assert database.sql(f"select sum(n) from 'keel://{name}/days/*/*.parquet'").fetchall() == [(table.n.sum(),)]
    for n in [1, 2]:
        database.sql(f"copy (select {n} as n) to 'keel://{name}/duck.parquet'")
        assert list(pandas.read_parquet(f"keel://{name}/duck.parquet").n) == [n]


def test_duckdb_writes_partitions_to_a_new_folder(fs, name):
    database = duckdb.connect(config={"autoinstall_known_extensions": False, "autoload_known_extensions": False})
    database.register_filesystem(fs)
    database.sql(
        f"copy (select i % 3 k, i from range(30) t(i)) to 'keel://{name}/new' (format parquet, partition_by k)"
    )
    assert pyarrow.dataset.dataset(f"{name}/new", filesystem=fs).count_rows() == 30
    fs.rm(f"{name}/new", recursive=True)
    fs.mkdir(f"{name}-missing/new")
    for gone in [f"{name}/new", f"{name}/new/k=0", f"{name}-missing/new"]:
        with pytest.raises(FileNotFoundError):
            fs.ls(gone)


@pytest.mark.filterwarnings("ignore:Consolidated")
def test_xarray_and_zarr(name):
    cube, address = xarray.Dataset({"v": (("t", "x"), numpy.random.rand(4, 50))}), f"keel://{name}/cube"
    (cube * 2).to_zarr(address)
    cube.to_zarr(address, mode="w", encoding={"v": {"chunks": (1, 25), "shards": (1, 50)}})
    cube.to_zarr(address, append_dim="t")
    assert xarray.open_zarr(address, chunks=None).equals(xarray.concat([cube, cube], "t"))


def test_h5py(fs, name, tmp_path):
    data = numpy.random.rand(1000, 400)
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_dataset("trace", data=data, chunks=(10, 400))
    fs.put_file(tmp_path / "a.h5", f"keel://{name}/a.h5")
    with fs.open(f"keel://{name}/a.h5") as raw, h5py.File(raw) as file:
        assert (file["trace"][::7] == data[::7]).all()


def test_ranges_and_versions(fs, name):
    data, path = random.randbytes(2 * MIB), f"{name}/a"
    fs.pipe(path, data)
    first = fs.info(path)["version"]
    fs.pipe_file(path, b"second", if_version=first)
    with pytest.raises(keel.Conflict), fs.open(path, "w", if_version=first) as file:
        file.write("third")
    for start, end in [(None, 5), (-5, None), (5, -5), (9, 3), (-9 * MIB, 9 * MIB), (9 * MIB, None)]:
        assert fs.cat_file(path, start, end, version=first) == data[start:end]
    assert fs.cat(path) == b"second"


def test_a_snapshot_is_read_by_its_address_and_cannot_be_changed(fs, name):
    fs.pipe(f"{name}/a", b"then")
    run("keel", "snapshot", "create", f"keel://{name}", "v1")
    fs.pipe({f"{name}/a": b"now", f"{name}/b": b"new"})
    assert contents(fs, f"{name}@v1") == {"a": b"then"}
    with pytest.raises(keel.ReadOnly):
        fs.pipe(f"keel://{name}@v1/a", b"x")
    fs.cp_file(f"keel://{name}@v1/a", f"{name}/a")
    assert fs.cat(f"{name}/a") == b"then"


def test_of_two_appends_one_is_a_conflict_and_the_labels_stay(fs, project, tmp_path):
    (tmp_path / "log").write_text("one\n")
    (tmp_path / "log").chmod(0o700)
    fs.put_file(tmp_path / "log", path := f"{project.name}/log")
    first, second = fs.open(path, "a"), fs.open(path, "a")
    first.write("two\n"), second.write("lost\n"), first.close()
    with pytest.raises(keel.Conflict):
        second.close()
    fs.get_file(path, tmp_path / "back")
    assert ((tmp_path / "back").read_text(), (tmp_path / "back").stat().st_mode & 0o777) == ("one\ntwo\n", 0o700)


def test_a_block_that_fails_saves_nothing(fs, name):
    with pytest.raises(KeyError), fs.open(f"{name}/text", "w") as file:
        file.write("half")
        raise KeyError
    with pytest.raises(KeyError), fs.transaction:
        fs.write_text(f"{name}/dropped", "x")
        raise KeyError
    with fs.transaction:
        fs.write_text(f"{name}/kept", "x")
        assert contents(fs, name) == {}
    assert contents(fs, name) == {"kept": b"x"}


def test_a_move_loses_nothing(fs, name):
    fs.pipe({f"{name}/d/a": b"a", f"{name}/d/e/[b]": b"b"})
    fs.mv(f"keel://{name}/d/a", f"{name}/d/a")
    with pytest.raises(keel.Invalid):
        fs.mv(f"{name}/d", f"{name}/d/e", recursive=True)
    with pytest.raises(keel.Invalid, match="same path"):
        fs.mv([f"{name}/d/a", f"{name}/d/e/[b]"], [f"{name}/one"] * 2)
    with pytest.raises(IsADirectoryError):
        fs.mv(f"{name}/d", f"{name}/new")
    fs.mv(f"{name}/d", f"{name}/new", recursive=True)
    assert contents(fs, name) == {"new/a": b"a", "new/e/[b]": b"b"}
    fs.mv(f"{name}/new", f"demo/{name}", recursive=True)
    assert (contents(fs, name), contents(fs, f"demo/{name}")) == ({}, {"a": b"a", "e/[b]": b"b"})


def test_folders_and_links_that_the_command_saved(fs, name, tmp_path):
    (tmp_path / "empty").mkdir()
    (tmp_path / "deep/empty").mkdir(parents=True)
    (tmp_path / "link").symlink_to("deep")
    run("keel", "cp", "-r", tmp_path, f"keel://{name}/top")
    fs.pipe(f"{name}/top-beside", b"stays")
    assert [it["type"] for it in fs.ls(f"{name}/top")] == ["directory", "directory", "file"]
    with pytest.raises(keel.Invalid, match="is a link"):
        fs.cat(f"{name}/top/link")
    for refused in [fs.rm, fs.rmdir]:
        with pytest.raises(OSError, match="folder"):
            refused(f"{name}/top")
    fs.rmdir(f"{name}/top/empty")
    assert not fs.exists(f"{name}/top/empty")
    fs.rm([f"{name}/top", f"{name}/top/deep"], recursive=True)
    assert fs.ls(name, detail=False) == [f"{name}/top-beside"]


@pytest.mark.parametrize("option", ["site", "profile"])
def test_a_wrong_option_does_not_pass_for_a_missing_file(option):
    fs = fsspec.filesystem("keel", **{option: "atlantis"})
    for call in [fs.exists, fs.isfile, fs.find, fs.get_mapper("demo").get]:
        with pytest.raises(keel.Error, match="atlantis"):
            call("demo/hello.txt")


def test_a_copy_of_a_folder_to_no_project_fails(fs, name):
    fs.pipe(f"{name}/d/a", b"a")
    with pytest.raises(keel.NotFound, match="mistyped"):
        fs.cp(f"{name}/d", "mistyped/d", recursive=True)


def test_a_move_out_of_a_snapshot_changes_nothing(fs, name):
    fs.pipe(f"{name}/a", b"then")
    run("keel", "snapshot", "create", f"keel://{name}", "v1")
    fs.pipe(f"{name}/a", b"now")
    with pytest.raises(keel.ReadOnly):
        fs.mv(f"{name}@v1/a", f"{name}/a")
    assert fs.cat(f"{name}/a") == b"now"


def test_a_transaction_saves_all_of_a_text_file_that_is_still_open(fs, name):
    with fs.transaction:
        file = fs.open(f"{name}/a", "w")
        file.write("all")
    assert fs.cat(f"{name}/a") == b"all"


def test_mv_takes_no_file_from_under_a_lock_or_from_beside_one(fs, name, tmp_path):
    other = f"{name}-other"
    run("keel", "project", "create", other)
    files = {"a": b"1", "b": b"2", "z": b"3"}
    fs.pipe({f"{name}/d/{path}": data for path, data in files.items()})
    with Mount(tmp_path) as mount:
        with mount.path(f"{name}/d/b").open() as held:
            fcntl.flock(held, fcntl.LOCK_EX)
            for old, new in [("d/b", f"{other}/b"), ("d", f"{other}/e"), ("d", f"{name}/e")]:
                with pytest.raises(keel.Conflict, match="locked"):
                    fs.mv(f"{name}/{old}", new, recursive=old == "d")
            assert contents(fs, name) == {f"d/{path}": data for path, data in files.items()}
            assert not fs.find(other)
        mount.unmount(name)
    fs.mv(f"{name}/d", f"{name}/e", recursive=True)
    fs.mv(f"{name}/e", f"{other}/e", recursive=True)
    assert (contents(fs, f"{other}/e"), fs.find(name)) == (files, [])
