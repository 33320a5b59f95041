"""Why a file is being closed. Tools close theirs in a `finally` or a destructor, and tell it nothing."""

import dis
import sys
import traceback
from types import FrameType
from typing import Any

from . import _unsaved
from ._errors import Local

# These instructions call nothing. Code runs under them only because they have dropped an object's last reference.
_DROPS = ("POP_TOP", "POP_EXCEPT") + tuple(
    f"{verb}_{scope}" for verb in ("STORE", "DELETE") for scope in ("FAST", "NAME", "GLOBAL", "DEREF")
)


def failures_being_handled() -> list[BaseException]:
    failures, failure = list[BaseException](), sys.exception()
    while failure is not None and not any(failure is seen for seen in failures):
        failures.append(failure)
        failure = failure.__context__
    return failures


def failure_since(earlier: list[BaseException]) -> BaseException | None:
    """What to raise in place of a save, if an exception is being handled that is not one of `earlier`."""
    failure = sys.exception()
    if failure is None or any(failure is known for known in earlier):
        return None
    # A signal's handler may exit with 0 in the middle of a file, and a generator ends when its consumer fails.
    ends = GeneratorExit | StopIteration | StopAsyncIteration
    if isinstance(failure, ends) or isinstance(failure, SystemExit) and not failure.code:
        return Local(f"a file was not saved, since {type(failure).__name__} came while it was being written")
    return failure


def destructors_running() -> set[tuple[int, int]]:
    """One mark for each on this thread, whether it is written in Python or in C."""
    running = (it for it in _stack() if it.f_code.co_name == "__del__" or _instruction(it).startswith(_DROPS))
    return {(id(frame), id(frame.f_code)) for frame in running}


def finished_cache_files() -> list[Any]:
    """The files that one of fsspec's caches is uploading, if that is the caller's caller.

    It uploads a file when that is closed, for whatever reason. This raises if they are not finished.
    """
    frames, files = _stack(), list[Any]()
    for frame in frames[1:4]:
        if _is_in(frame, "fsspec.implementations.cached") and not files:
            match frame.f_code.co_name:
                case "commit":
                    files = [frame.f_locals["self"]]
                case "commit_many":
                    files = list(frame.f_locals["open_files"])
                case "complete":
                    return list(frame.f_locals["self"].files)
    if not files:
        return []
    # The program's own `with` has ended well, even if that is within a handler or a destructor.
    for inner, outer in zip(frames, frames[1:], strict=False):
        if not _is_in(outer, "keel.", "fsspec.", "contextlib") and outer.f_code.co_name not in ("close", "__exit__"):
            is_with = inner.f_code.co_name == "__exit__" and "__exit__" not in outer.f_code.co_names
            if is_with and _instruction(outer) != "WITH_EXCEPT_START":
                return files
            break
    if failure := failure_since([]):
        raise failure
    if destructors_running():
        _unsaved.count(1)
        raise Local("a cached file was not saved, since it was never closed")
    return files


def _stack() -> list[FrameType]:
    return [frame for frame, _ in traceback.walk_stack(sys._getframe(2))]


def _instruction(frame: FrameType) -> str:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]]


def _is_in(frame: FrameType, *packages: str) -> bool:
    return str(frame.f_globals.get("__name__")).startswith(packages)
