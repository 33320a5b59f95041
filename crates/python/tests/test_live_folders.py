"""`keel sync`, a watch and `cp -r` save only states that were true, while programs write and both are killed."""

import contextlib
import random
import subprocess
import sys

import keel
import pytest
import writers
from harness import run

COPIES = {
    "sync": ["sync"],
    "cp": ["cp", "-r"],
    "watch": ["sync", "--watch", "--every", "0.2", "--scan-every", "0.5"],
}
DATABASES = ["delete", "truncate", "persist", "wal", "wal-closed", "duckdb"]
ENDINGS = ["", "-wal", "-shm", "-journal", ".wal", ".wal.checkpoint", ".wal.recovery"]


@contextlib.contextmanager
def running(*command, **options):
    with subprocess.Popen(list(map(str, command)), **options) as process:
        try:
            yield process
        finally:
            process.kill()


def copy_beside(kind, how, folder, url):
    """Starts and kills the writer three times. What each has left is copied too, and that must succeed."""
    dice = random.Random(kind + how)
    command = ["keel", *COPIES[how], folder, url]
    for life in range(3):
        with running(sys.executable, writers.__file__, kind, folder, life, stdout=subprocess.PIPE) as writer:
            for _ in range(2 if how == "watch" else 4):
                with running(*command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as copy:
                    for _ in range(dice.choice([3, 12] if how == "watch" else [1, 3, 12])):
                        assert writer.stdout.readline()
                        if copy.poll() is not None:
                            break
        # A save that was on its way at a kill may come after the next listing, and is then a conflict.
        run("keel", *(COPIES["cp"] if how == "cp" else ["sync", "--force"]), folder, url)


def states(project, paths):
    """Each state that these files have had together, as the bytes of each that was there."""
    changes = {}
    for path in paths:
        with contextlib.suppress(keel.NotFound):
            for version in reversed(project.history(path)):
                changes.setdefault(version.time, []).append((path, version))
    state = {}
    for time in sorted(changes):
        for path, version in changes[time]:
            state.pop(path, None)
            if version.size is not None:
                state[path] = project.read(path, version=version.number)
        yield state


@pytest.mark.parametrize("how", COPIES)
@pytest.mark.parametrize("kind", DATABASES)
def test_each_saved_state_of_a_database_opens_as_a_committed_one(kind, how, name, project, tmp_path):
    folder = tmp_path / "lab"
    folder.mkdir()
    writers.create(kind, str(folder / "x.db"))
    copy_beside(kind, how, folder, f"keel://{name}/lab")

    paths = [f"lab/x.db{ending}" for ending in ENDINGS]
    assert {entry.path for entry in project.walk("lab")} <= {"lab/", *paths}, (
        "this database has a log that Keel does not know"
    )
    turns = []
    copy = tmp_path / "copy"
    (copy / "lab").mkdir(parents=True)
    for state in states(project, paths):
        for old in (copy / "lab").iterdir():
            old.unlink()
        for path, data in state.items():
            (copy / path).write_bytes(data)
        turns.append(writers.require_committed(kind, str(copy / "lab/x.db")))
    assert turns[-1] == writers.require_committed(kind, str(folder / "x.db")) > 0


@pytest.mark.parametrize("how", COPIES)
def test_no_saved_state_has_a_marker_without_its_output(how, name, project, tmp_path):
    folder = tmp_path / "lab"
    for inside in ["a", "z"]:
        (folder / inside).mkdir(parents=True)
    copy_beside("jobs", how, folder, f"keel://{name}/lab")

    paths = [entry.path for entry in project.walk("lab") if entry.kind != "folder"]
    assert len(paths) == len(list(folder.glob("*/*")))
    for state in states(project, paths):
        for path, data in state.items():
            if path.startswith("lab/z/"):
                job = data.decode() or path.removeprefix("lab/z/")
                assert state.get(f"lab/a/{job}") == writers.output_of(job), f"{path} is there without its output"
