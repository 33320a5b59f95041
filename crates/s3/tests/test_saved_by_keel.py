"""What `keel` saves, as S3 tools see it: its folders, its permissions and its history."""

import datetime
import email.header
import os
import secrets
import subprocess
import time

import numpy
import pyarrow
import pyarrow.dataset
import pytest
import s3fs
import zarr
from harness import Bucket, gateway, refused
from tools import read_tree


@pytest.fixture(params=[[], ["--private", "--no-recovery-key"]], ids=["plain", "private"])
def project(request, user, client):
    project = Bucket(client, "keel-" + secrets.token_hex(6))
    user.run("keel", "project", "create", project.name, *request.param)
    return project


def save(user, project, folder, names):
    """Saves a folder that has these files, and these empty folders."""
    for name in names:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).mkdir() if name.endswith("/") else (folder / name).write_text(name)
    user.run("keel", "sync", folder, f"keel://{project.name}/top")


def test_zarr_and_s3fs_read_a_folder_that_keel_saved(user, project, tmp_path):
    zarr.open_group(tmp_path / "a.zarr", mode="w").create_group("ocean").create_array("depth", data=numpy.arange(4))
    table = pyarrow.table({"year": [1, 2], "n": [3, 4]})
    pyarrow.dataset.write_dataset(table, tmp_path / "table", format="parquet", partitioning=["year"])
    save(user, project, tmp_path, [])
    options = {"key": user.key[0], "secret": user.key[1], "endpoint_url": user.url, "use_listings_cache": False}
    files, top = s3fs.S3FileSystem(**options), f"{project.name}/top"
    assert files.find(top) == sorted(f"{top}/{name}" for name in read_tree(tmp_path))
    assert pyarrow.dataset.dataset(f"{top}/table", filesystem=files).count_rows() == 2
    group = zarr.open_group(f"s3://{top}/a.zarr", mode="r", storage_options=options)
    assert sorted(name for name, _ in group.members(max_depth=None)) == ["ocean", "ocean/depth"]
    assert list(zarr.open_group(f"s3://{top}/a.zarr", mode="w", storage_options=options)) == []


def test_a_listing_has_only_the_markers_of_empty_folders_and_those_that_s3_made(user, project, tmp_path):
    save(user, project, tmp_path, ["a/b/c/file", "a/empty/", "a-b", "d/only/empty/", "made/file", "z/"])
    project.put("top/made/")
    project.copy_object(Key="top/d/", CopySource=f"{project.name}/top/z/")
    names = ["a-b", "a/b/c/file", "a/empty/", "d/", "d/only/empty/", "made/", "made/file", "z/"]
    for operation in ["list_objects", "list_objects_v2"]:
        for size in [1, 2, 3, 1000]:
            pages = project.pages(operation, size)
            assert [it["Key"] for page in pages for it in page["Contents"]] == ["top/" + name for name in names]
    inside = project.list_objects_v2(Prefix="top/a/", Delimiter="/")
    assert "Contents" not in inside and inside["KeyCount"] == 2
    assert project.head_object(Key="top/a/")["Metadata"]["mode"] == f"0{(tmp_path / 'a').stat().st_mode:o}"


@pytest.mark.parametrize("tool", ["aws", "rclone", "bulk"])
def test_a_tool_that_deletes_all_that_it_sees_leaves_nothing(user, project, tmp_path, tool):
    # pytest makes it 700, and a folder with such permissions is deleted only by name.
    tmp_path.chmod(0o755)
    save(user, project, tmp_path, [f"{a}/{b}/{c}" for a in "ab" for b in "cd" for c in "efg"] + ["h/i/empty/"])
    project.put("top/a/by/s3")
    for name in ["e", "f", "g"]:
        project.delete_object(Key="top/b/c/" + name)
    assert project.head_object(Key="top/b/") and not project.keys(Prefix="top/b/c")
    if tool == "bulk":
        project.delete_objects(Delete={"Objects": [{"Key": key} for key in project.keys()]})
    elif tool == "aws":
        user.run("aws", "s3", "rm", "--recursive", f"s3://{project.name}")
    else:
        project.delete_object(Key="top/h/i/empty/")
        user.run("rclone", "delete", f"keel:{project.name}")
    assert project.keys() == []
    user.run("keel", "project", "rm", "--erase-history", project.name)


def test_a_mode_reads_the_same_in_octal_and_as_c_reads_a_number(user, project, tmp_path):
    """rclone takes it for octal. s3fs-fuse takes it for decimal, unless it begins with 0."""
    (tmp_path / "link").symlink_to("folder/file")
    save(user, project, tmp_path, ["folder/file"])
    with gateway(user, "--keep-links") as (keeping,):
        kept = Bucket(keeping.boto(), project.name)
        for name in ["folder/", "folder/file", "link"]:
            kept.copy_object(Key="copy/" + name, CopySource=f"{project.name}/top/{name}")
            for top in ["top/", "copy/"]:
                assert kept.head_object(Key=top + name)["Metadata"]["mode"] == f"0{(tmp_path / name).lstat().st_mode:o}"
    for theirs in ["100644", "33188", "41471"]:
        project.put("theirs", Metadata={"mode": theirs})
        assert project.head_object(Key="theirs")["Metadata"] == {"mode": theirs}


def test_a_label_with_an_accent_is_sent_as_s3_sends_it(user, project, tmp_path):
    (tmp_path / "a").write_bytes(bytes(9 << 20))
    user.run("keel", "cp", "--metadata", "place=Tromsø", tmp_path / "a", f"keel://{project.name}/a")
    project.client.copy({"Bucket": project.name, "Key": "a"}, project.name, "copy")
    for key in ["a", "copy"]:
        place = project.head_object(Key=key)["Metadata"]["place"]
        assert email.header.decode_header(place) == [("Tromsø".encode(), "utf-8")]
    user.run("rclone", "copyto", "-M", "--metadata-set", "place=Tromsø", tmp_path / "a", f"keel:{project.name}/own")
    assert "Tromsø" in user.run("rclone", "lsjson", "-M", f"keel:{project.name}/own").decode()


def test_rclone_fetches_a_folder_as_it_was(user, project, tmp_path):
    folder = tmp_path / "up"
    save(user, project, folder, ["same", "changed", "by-s3", "deleted", "gone/file"])
    then = read_tree(folder)
    moment = max(it["LastModified"] for it in project.list_object_versions()["Versions"])
    (folder / "changed").write_text("otherwise")
    (folder / "later").write_text("later")
    for name in ["deleted", "gone/file"]:
        (folder / name).unlink()
    (folder / "gone").rmdir()
    user.run("keel", "sync", "--delete", folder, f"keel://{project.name}/top")
    project.put("top/by-s3", b"replaced")

    def fetch(at):
        place = tmp_path / secrets.token_hex(4)
        user.run("rclone", "copy", "--s3-version-at", at.isoformat(), f"keel:{project.name}/top", place)
        return read_tree(place)

    assert fetch(moment) == then
    assert fetch(moment + datetime.timedelta(days=1)) == read_tree(folder) | {"by-s3": b"replaced"}


def test_rclone_at_a_time_agrees_with_keel_or_fails_as_it_does(user, project, tmp_path):
    address, times = f"keel://{project.name}/d/f", []

    def note_time():
        time.sleep(0.3)
        times.append(datetime.datetime.now(datetime.UTC).isoformat())
        time.sleep(0.3)

    project.put("d/other")
    note_time()
    for step in ["1", "2", "3", "4", "delete", "6", "7", "8", "9"]:
        project.delete_object(Key="d/f") if step == "delete" else project.put("d/f", step.encode())
        note_time()
    for number in [1, 4, 7, 8]:
        user.run("keel", "rm", "--erase-version", number, address)
    answers = []
    for index, at in enumerate(times):
        place, run = tmp_path / str(index), {"env": user.environment, "capture_output": True, "check": False}
        own = subprocess.run(["keel", "cat", "--at", at, address], **run)
        rclone = ["rclone", "copy", "--retries=1", "--s3-version-at", at, f"keel:{project.name}/d", place]
        is_known = own.returncode == 0 or b"deleted by" in own.stderr
        assert (subprocess.run(rclone, **run).returncode == 0) == is_known, own.stderr
        assert read_tree(place).get("f", b"") == own.stdout
        answers.append(own.stdout)
    assert [it for it in answers if it] == [b"2", b"9"]


def test_tools_read_a_link_as_its_file(user, project, tmp_path):
    (folder := tmp_path / "up/set").mkdir(parents=True)
    (folder / "b").symlink_to("../store/with a long name")
    save(user, project, folder.parent, ["set/a", "store/with a long name"])
    commands = [
        ["aws", "s3", "sync", f"s3://{project.name}/top/set", tmp_path / "aws"],
        ["rclone", "copy", "--retries=1", f"keel:{project.name}/top/set", tmp_path / "rclone"],
    ]
    for command in commands:
        with pytest.raises(AssertionError, match="UnreadableLink"):
            user.run(*command)
    with gateway(user, "--at", "0s") as (read_only,):
        read_only.run(*commands[0])
        read_only.run(*commands[1], "--s3-endpoint", read_only.url)
    assert read_tree(tmp_path / "aws") == read_tree(tmp_path / "rclone") == read_tree(folder)


def save_a_link(user, project, folder):
    """The link's text is as long as its file, whose time is long past. Returns rclone's name for the folder."""
    for name in ["store", "view"]:
        (folder / name).mkdir()
    (folder / "store/x").write_text("ten bytes.")
    os.utime(folder / "store/x", (10**9, 10**9))
    (folder / "view/x").symlink_to("../store/x")
    save(user, project, folder, [])
    return f"keel:{project.name}/top"


@pytest.mark.parametrize(
    "command",
    [
        "move {0}/store {0}/view",
        "move --use-server-modtime {0}/store {0}/view",
        "move --size-only {0}/store {0}/view",
        "move --checksum {0}/store {0}/view",
        "move --update {0}/store {0}/view",
        "move --update --use-server-modtime {0}/store {0}/view",
        "moveto {0}/store/x {0}/view/x",
        "moveto --size-only {0}/store/x {0}/view/x",
        "moveto --update {0}/store/x {0}/view/x",
        "dedupe --by-hash --dedupe-mode newest {0}",
    ],
)
def test_no_tool_takes_a_link_for_a_copy_of_its_file(user, project, tmp_path, command):
    top = save_a_link(user, project, tmp_path)
    user.run("rclone", *command.format(top).split())
    left = [it["Key"] for it in project.list_objects_v2()["Contents"] if it["Key"].endswith("/x")]
    assert {user.run("keel", "cat", f"keel://{project.name}/{key}") for key in left} == {b"ten bytes."}


def test_a_link_is_not_moved_onto_its_file(user, project, tmp_path):
    top = save_a_link(user, project, tmp_path)
    with pytest.raises(AssertionError, match="UnreadableLink"):
        user.run("rclone", "moveto", "--retries=1", f"{top}/view/x", f"{top}/store/x")
    assert project.get("top/store/x") == b"ten bytes."


def test_s3_can_read_keels_history_and_cannot_erase_it(user, project):
    for body in [b"1", b"2", b"3"]:
        project.put("a", body)
    project.put("b", b"b")
    project.delete_object(Key="b")
    for size in [1, 1000]:
        pages = project.pages("list_object_versions", size)
        found = {
            kind: [(it["Key"], it["VersionId"], it["IsLatest"]) for page in pages for it in page.get(kind, [])]
            for kind in ["Versions", "DeleteMarkers"]
        }
        assert found["Versions"] == [("a", "3", True), ("a", "2", False), ("a", "1", False), ("b", "1", False)]
        assert found["DeleteMarkers"] == [("b", "2", True)]
    project.copy_object(Key="c", CopySource={"Bucket": project.name, "Key": "a", "VersionId": "2"})
    assert project.get("c") == b"2"
    for key, version in [("a", "1"), ("b", "1"), ("b", "2")]:
        with refused("InvalidRequest"):
            project.delete_object(Key=key, VersionId=version)
    project.delete_object(Key="a", VersionId="null")
    assert [project.get("a", VersionId=version) for version in "123"] == [b"1", b"2", b"3"]
    assert len(user.run("keel", "log", f"keel://{project.name}/a", "--json").splitlines()) == 4


def test_a_bucket_that_s3_made_has_no_history(user, bucket):
    by_hand = Bucket(bucket.client, bucket.name + "-2")
    assert user.request("PUT", "/" + by_hand.name)[0] == 200
    for made in [bucket, by_hand]:
        made.put("a", b"1")
        made.put("a", b"2")
        assert [it["VersionId"] for it in made.list_object_versions()["Versions"]] == ["null"]
        with refused("NoSuchVersion"):
            made.get("a", VersionId="1")
