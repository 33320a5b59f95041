"""A zip shows one moment, and any tool can unpack it."""

import io
import os
import random
import subprocess
import urllib.request
import zipfile

import pytest

NOON = 1_700_049_600


def open_link(cluster, address, rest):
    site = cluster.environment["KEEL_WEB_URL"].split("/?")[0]
    link = cluster.keel("link", "create", f"keel://{address}", KEEL_WEB=site).decode().strip()
    return urllib.request.urlopen(link + rest)


@pytest.mark.parametrize("tool", ["unzip -q ../set.zip", "busybox unzip -q ../set.zip", "cat ../set.zip | bsdtar xf -"])
def test_a_zip_unpacks_whole_and_at_the_right_times(cluster, tmp_path, tool):
    """XT3, PR8."""
    files = {"a-09:30.txt": b"a", "b.bin": random.Random(1).randbytes(200_000), "c/empty": b"", "c/z": b"z" * 65_535}
    for name, content in files.items():
        path = tmp_path / "set" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
        os.utime(path, (NOON, NOON))
    cluster.keel("sync", tmp_path / "set", "keel://demo/set")
    (tmp_path / "set.zip").write_bytes(open_link(cluster, "demo/set/", "?zip").read())
    out = tmp_path / "out"
    out.mkdir()
    subprocess.run(tool, shell=True, check=True, cwd=out, env=os.environ | {"TZ": "EST5"})
    assert {name: (out / "set" / name).read_bytes() for name in files} == files
    # BusyBox sets no times.
    assert "busybox" in tool or {(out / "set" / name).stat().st_mtime for name in files} == {NOON}
    # Java's reader of streams refuses a stored entry whose sizes follow its bytes.
    entries = zipfile.ZipFile(tmp_path / "set.zip").infolist()
    assert not any(it.flag_bits & 8 and it.compress_type == zipfile.ZIP_STORED for it in entries)


def test_a_zip_has_the_right_letters_beside_a_colon(cluster, tmp_path):
    """UF6."""
    (tmp_path / "12:30 é").mkdir()
    (tmp_path / "12:30 é/5 µm.csv").write_text("42")
    (tmp_path / "Größe").write_text("7")
    cluster.keel("sync", tmp_path, "keel://demo/letters")
    archive = zipfile.ZipFile(io.BytesIO(open_link(cluster, "demo/letters/", "?zip").read()))
    files = {name: archive.read(name) for name in archive.namelist() if not name.endswith("/")}
    assert files == {"letters/12:30 é/5 µm.csv": b"42", "letters/Größe": b"7"}


def test_a_zip_of_several_rings_has_what_was_there_before_its_first_byte(cluster, tmp_path):
    """PR4."""
    for folder in ["final", "todo"]:
        (tmp_path / folder).mkdir()
    # It is more than the sockets hold, so the site waits for this reader before it reaches the second ring.
    (tmp_path / "final/big").write_bytes(os.urandom(40_000_000))
    (tmp_path / "todo/result.csv").write_text("42")
    (tmp_path / "todo/latest").symlink_to("result.csv")
    cluster.keel("project", "create", "split")
    cluster.keel("sync", tmp_path, "keel://split/set")
    cluster.keel("admin", "split", "--at", "split/set/m", "--yes")
    answer = open_link(cluster, "split/set/", "?zip")
    start = answer.read(1000)
    cluster.keel("mv", "keel://split/set/todo/result.csv", "keel://split/set/final/result.csv")
    archive = zipfile.ZipFile(io.BytesIO(start + answer.read()))
    names = [name for name in archive.namelist() if not name.endswith("/")]
    assert names == ["set/final/big", "set/todo/latest", "set/todo/result.csv"]
    assert archive.read("set/todo/latest") == archive.read("set/todo/result.csv") == b"42"
