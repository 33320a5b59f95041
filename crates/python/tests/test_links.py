"""A link is followed, or its read fails."""

import pickle

import dask.dataframe
import keel
import pandas
import pytest
from harness import pipe_by_any_name, run


@pytest.fixture
def top(name, tmp_path):
    data = tmp_path / "data"
    for folder in ["store", "csv", "parquet", "years/real"]:
        (data / folder).mkdir(parents=True)
    table = pandas.DataFrame({"v": range(5)})
    for place in ["parquet/a.parquet", "store/p"]:
        table.to_parquet(data / place)
    for place in ["csv/a.csv", "store/c", "store/in.csv", "years/real/a.csv"]:
        table.to_csv(data / place, index=False)
    links = {"parquet/b.parquet": "../store/p", "csv/b.csv": "../store/c", "years/linked": "../store"}
    for link, target in links.items():
        (data / link).symlink_to(target)
    run("keel", "sync", data, f"keel://{name}/data")
    return f"{name}/data"


def test_a_data_set_with_a_link_has_all_its_rows_or_fails(fs, top):
    readers = [
        lambda: len(pandas.read_parquet(f"keel://{top}/parquet")),
        lambda: len(dask.dataframe.read_csv(f"keel://{top}/csv/*.csv").compute()),
    ]
    assert [read() for read in readers] == [10, 10]
    fs.rm([f"{top}/store/p", f"{top}/store/c"])
    for read in readers:
        with pytest.raises(OSError, match="is a link"):
            read()


def test_a_link_shows_and_reads_as_its_file(fs, top, tmp_path):
    link, target = f"{top}/csv/b.csv", f"{top}/store/c"
    fs.pipe(target, b"newer")
    shown, file = fs.info(link), fs.info(target)
    assert shown["islink"] and shown in fs.ls(f"{top}/csv")
    assert all(shown[field] == file[field] for field in ["type", "size", "hash", "mtime"])
    assert pickle.loads(pickle.dumps(fs.open(link))).read() == fs.cat(f"{top}/csv/*")[link] == b"newer"
    fs.get(f"{top}/csv", str(tmp_path / "got"), recursive=True)
    assert (tmp_path / "got/b.csv").read_bytes() == b"newer"
    fs.copy(link, f"{top}/one")
    fs.copy(f"{top}/csv", f"{top}/all", recursive=True)
    assert fs.cat(f"{top}/one") == b"newer" and "islink" not in fs.info(f"{top}/one")
    assert fs.info(f"{top}/all/b.csv")["islink"]
    with pytest.raises(keel.Invalid, match="is a link"):
        fs.open(link, "ab")
    fs.mv(link, f"{top}/csv/moved")
    fs.rm(f"{top}/csv", recursive=True)
    assert fs.cat(target) == b"newer"


def test_nothing_behind_a_link_to_a_folder_passes_for_missing(fs, top):
    behind = f"{top}/years/linked/in.csv"
    for call, path in [(fs.exists, behind), (fs.cat_file, behind), (fs.get_mapper(top).get, "years/linked/c")]:
        with pytest.raises(keel.Invalid, match="is a link"):
            call(path)
    for pattern in ["years/*/*.csv", "years/linked/*.csv", "**/*.csv"]:
        with pytest.raises(keel.Invalid, match="is a link"):
            fs.glob(f"{top}/{pattern}")
    assert fs.glob(f"{top}/years/r*/*.csv") == [f"{top}/years/real/a.csv"]
    fs.rm(f"{top}/years/linked", recursive=True)
    assert fs.exists(f"{top}/store/in.csv") and not fs.exists(behind)


@pytest.mark.parametrize("target", ["/data/store", "../../../store", "linked/deep", "real/../../store"])
def test_no_pattern_passes_over_a_link_that_cannot_be_followed(fs, top, tmp_path, target):
    (tmp_path / "data/years/far").symlink_to(target)
    run("keel", "sync", tmp_path / "data", f"keel://{top}")
    fs.rm(f"{top}/years/linked")
    for pattern in ["years/*/*.csv", "**/*.csv"]:
        with pytest.raises(keel.Invalid, match="cannot be followed"):
            fs.glob(f"{top}/{pattern}")
    assert fs.glob(f"{top}/years/r*/*.csv") == [f"{top}/years/real/a.csv"]


def test_what_was_saved_behind_a_link_does_not_pass_for_its_folder(fs, top):
    pipe_by_any_name(fs, {f"{top}/years/linked/new": b""})
    for call, path in [(fs.ls, "linked"), (fs.find, "linked"), (fs.glob, "linked/*")]:
        with pytest.raises(keel.Invalid, match="is a link"):
            call(f"{top}/years/{path}")


def test_no_link_is_moved_or_copied_onto_its_own_file(fs, top):
    link, target = f"{top}/csv/b.csv", f"{top}/store/c"
    data = fs.cat(target)
    for call in [fs.mv, fs.copy]:
        with pytest.raises(keel.Invalid, match="may not replace"):
            call(link, target, recursive=True)
    assert fs.cat(link) == fs.cat(target) == data


def test_a_link_to_a_folder_is_listed_as_itself(fs, top):
    link = f"{top}/years/linked"
    assert fs.info(link)["islink"] and link in fs.find(top)
    fs.mv(link, f"{top}/years/moved", recursive=True)
    assert fs.info(f"{top}/years/moved")["islink"]
