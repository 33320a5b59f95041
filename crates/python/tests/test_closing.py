"""A program's file is saved whole, or the program fails and the old one stays."""

import subprocess
import sys

import fsspec
import keel
import pandas
import pytest

CAUGHT = """
import pyarrow.fs as pf
def main():
    file = {}
    file.write({!r})
    raise KeyError
try: main()
except KeyError: pass
"""

IN_A_WORKER = """
import multiprocessing
def work(text): fs.open(URL, "w").write(text)
if __name__ == "__main__":
    with multiprocessing.get_context({!r}).Pool(1) as pool: pool.map(work, ["new"])
"""

FAILING = {
    "dropped-gzip": CAUGHT.format(
        "pf.PyFileSystem(pf.FSSpecHandler(fs)).open_output_stream(URL[7:], compression='gzip')", b"part"
    ),
    "dropped-cache": CAUGHT.format("fsspec.filesystem('simplecache', fs=fs).open(URL, 'w')", "part"),
    "open-files": "with fsspec.open_files(['simplecache::' + URL], 'wb') as [file]: file.write(b'part'), 1 / 0",
    "dropped-in-transaction": "with fs.transaction: fs.open(URL, 'w').write('part')",
    "open-in-transaction": "with fs.transaction: fs.open(URL, 'wb').write(b'part')",
    "endless-transaction": "fs.start_transaction(); fs.open(URL, 'wb').close()",
    "open-in-worker": """
import multiprocessing
def work(_): globals()["log"] = fs.open(URL, "w")
with multiprocessing.get_context("fork").Pool(1) as pool: pool.map(work, [0])
""",
    "open-at-exit": "import logging; logging.basicConfig(stream=fs.open(URL, 'w')); logging.error('new')",
    **{f"{method}-worker": IN_A_WORKER.format(method) for method in ["fork", "spawn", "forkserver"]},
}

SOUND = {
    "destructor": "class Log:\n  def __del__(self):\n    with fs.open(URL, 'w') as file: file.write('new')\nLog()",
    "handler": "try: 1 / 0\nexcept Exception:\n  with fsspec.open('simplecache::' + URL, 'w') as f: f.write('new')",
    "second-try": "fs.open(URL, 'wb')\nwith fs.open(URL, 'w') as file: file.write('new')",
    "second-try-by-pipe": "fs.open(URL, 'wb')\nfs.pipe(URL, b'new')",
    "fork-in-transaction": """
import multiprocessing
def work(text):
    with fs.open(URL, "w") as file: file.write(text)
with fs.transaction, multiprocessing.get_context("fork").Pool(1) as pool: pool.map(work, ["new"])
""",
    "commit-in-transaction": """
with fs.transaction:
    fs.open(URL + ".log", "wb").commit()
    fs.write_text(URL, "new")
""",
    "unjoined-worker": """
import multiprocessing, atexit, keel._unsaved
def work():
    with fs.open(URL, "w") as file: began.set(), exiting.wait(), file.write("new")
context = multiprocessing.get_context("fork")
began, exiting = context.Event(), context.Event()
context.Process(target=work).start(), began.wait()
# As if keel had been imported after multiprocessing's own handler was registered.
atexit.register(keel._unsaved._count_those_of_workers), atexit.register(exiting.set)
""",
    "closed-at-exit": "import atexit; file = fs.open(URL, 'w'); file.write('new'); atexit.register(file.close)",
}


@pytest.mark.parametrize("case", [*FAILING, *SOUND])
def test_the_exit_code_says_whether_the_file_was_saved(project, tmp_path, case):
    project.write("a", b"old")
    start = f"import fsspec\nfs, URL = fsspec.filesystem('keel'), 'keel://{project.name}/a'\n"
    (tmp_path / "job.py").write_text(start + (FAILING | SOUND)[case])
    ended = subprocess.run([sys.executable, tmp_path / "job.py"], capture_output=True)
    assert (ended.returncode, project.read("a")) == ((0, b"new") if case in SOUND else (1, b"old")), ended.stderr


@pytest.mark.parametrize("compression", [None, "gzip"])
def test_an_append_adds_no_byte_order_mark(fs, name, compression):
    path, options = (f"keel://{name}/a", {"encoding": "utf-8-sig", "compression": compression})
    for opener in [fs.open, fs.open, *[fsspec.open] * (compression is None)]:
        with opener(path, "a", **options) as file:
            file.write("1\n")
    if compression is None:
        pandas.DataFrame({"n": [1]}).to_csv(path, mode="a", header=False, index=False, **options)
    assert fs.open(path, compression=compression).read().decode().replace("1\n", "") == "\ufeff"


def test_an_append_through_a_cache_drops_nobodys_line(fs, name):
    cache, path = fsspec.filesystem("simplecache", fs=fs), f"{name}/log"

    def append(through, line):
        with through.open(path, "ab") as file:
            file.write(line)

    fs.pipe(path, b"0", metadata={"s3cmd-attrs": "md5:0"})
    append(fs, b"1")
    assert not any("s3cmd" in label for label in fs.info(path)["metadata"])
    append(cache, b"2"), append(fs, b"3")
    with pytest.raises(keel.Conflict):
        append(cache, b"4")
    with pytest.raises(keel.Conflict), cache.transaction:
        append(cache, b"5")
    with pytest.raises(keel.Conflict), fsspec.open_files([f"simplecache::keel://{path}"], "ab") as [file]:
        file.write(b"6")
    assert fs.cat(path) == b"0123"
