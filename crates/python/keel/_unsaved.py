"""Keeps a program from passing for a success, if it or one of its workers has left a file unsaved."""

import atexit
import contextlib
import multiprocessing
import os
from pathlib import Path

from . import _workers
from ._errors import Local
from ._process import PerProcess, file_in_memory, native

# A worker's exit code reaches nobody, so it writes to this file of its parent's, which is only in memory.
_REPORTS = "keel-unsaved"
_reports, _importer = file_in_memory(_REPORTS), os.getpid()

# The addresses of the files that were dropped, and have not been written anew since.
_dropped: PerProcess[set[str]] = PerProcess(set)

# Those of them that the pool's current task had opened. A file may be collected long after its task has failed.
_task: set[str] = set()


def current_task() -> set[str]:
    return _task


def count(change: int) -> None:
    native.get().count_unsaved(change)
    _checks.get()
    if parents := _parents_reports.get():
        with contextlib.suppress(OSError), open(parents, "ab") as reports:
            reports.write(b"+" if change > 0 else b"-")


def note_dropped(address: str, task: set[str]) -> None:
    task.add(address)
    if address not in _dropped.get():
        _dropped.get().add(address)
        count(1)


def note_replaced(address: str) -> None:
    if address in _dropped.get():
        _dropped.get().discard(address)
        count(-1)


def _find_parents_reports() -> str:
    """It is "" if this is no worker, or the parent has none."""
    if (parent := multiprocessing.parent_process()) is None:
        return ""
    processes = [it for it in (parent.pid, _importer) if it != os.getpid()]
    for file in (file for process in processes for file in Path(f"/proc/{process}/fd").glob("*")):
        with contextlib.suppress(OSError):
            if _REPORTS in os.readlink(file):
                return str(file)
    return ""


def _check_this_worker() -> bool:
    if is_worker := multiprocessing.parent_process() is not None:
        _workers.check_exit(lambda: native.get().count_unsaved(0) > 0)
        if not _reports_to_the_main_program():
            _workers.check_results(_end_task)
    return is_worker


def _reports_to_the_main_program() -> bool:
    """Neither a fork server nor another worker passes reports on."""
    parent, depth = multiprocessing.parent_process(), len(multiprocessing.current_process()._identity)
    return parent is not None and depth == 1 and _parents_reports.get().startswith(f"/proc/{parent.pid}/")


def _end_task(has_succeeded: bool) -> None:
    """It is the last chance to tell a parent that runs none of this package. An open file may yet be closed."""
    global _task
    dropped, _task = sorted(_task & _dropped.get()), set()
    if dropped and has_succeeded:
        for address in dropped:
            note_replaced(address)
        raise Local(f"{dropped[0]!r} was not saved, since it was never closed")


_parents_reports = PerProcess(_find_parents_reports)
_checks = PerProcess(_check_this_worker)


@atexit.register
def _count_those_of_workers() -> None:
    # Python is about to wait for them too, and they may still close their files.
    for worker in multiprocessing.active_children():
        while _has_unsaved_workers() and not worker.daemon and worker.is_alive() and _is_plain(worker):
            worker.join(0.1)
    if _has_unsaved_workers():
        count(1)


def _is_plain(worker: multiprocessing.process.BaseProcess) -> bool:
    """A manager's process ends only when a later handler tells it to."""
    return "Manager" not in worker.name


def _has_unsaved_workers() -> bool:
    with contextlib.suppress(OSError):
        reports = os.pread(_reports, os.fstat(_reports).st_size, 0)
        return reports.count(b"+") > reports.count(b"-") and _REPORTS in os.readlink(f"/proc/self/fd/{_reports}")
    return False
