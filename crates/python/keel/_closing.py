"""Why a file is being closed. Tools close theirs in a `finally` or a destructor, and tell it nothing."""

import asyncio
import dis
import gc
import sys
import threading
from collections.abc import Callable, Iterator
from functools import partial
from types import FrameType

from . import _jobs
from ._errors import Local
from ._process import native

# These instructions call nothing. Code runs under them only because they have dropped an object's last reference.
_DROPS = ("POP_TOP", "POP_EXCEPT") + tuple(
    f"{verb}_{scope}" for verb in ("STORE", "DELETE") for scope in ("FAST", "NAME", "GLOBAL", "DEREF")
)

_Party = tuple[int, asyncio.Task[object] | None]

# The collector of cycles tells its callbacks its phase, with a new dictionary each time. These two only keep that, for
# the process and for the collecting thread. One that was written in Python would now and then swallow a Ctrl-C.
_last_phase, _phases_here = Exception("stop", None), threading.local()
gc.callbacks.extend([partial(Exception.__init__, _last_phase), partial(setattr, _phases_here)])

_jobs.take_over()


class Handover:
    """Carries an exception from the thread or task that takes a file's `close`, or submits a job, to the closer."""

    def __init__(self) -> None:
        self._requests: dict[_Party, BaseException | None] = {}
        self._opened = _jobs.now()

    def failure_since(self, earlier: list[BaseException]) -> BaseException | None:
        """Also the exception in whose handler the caller's job was submitted, if the file was open by then."""
        if (failure := failure_since(earlier)) is not None or (job := _jobs.current()) is None:
            return failure
        is_unrelated = job.submitted < self._opened or _is_among(job.failure, earlier)
        return None if is_unrelated else _as_error(job.failure)

    def note_write(self) -> None:
        """Whoever goes on writing has not given the file up."""
        if self._requests:
            self._requests.pop(_thread_and_task(), None)

    def note_request(self, failure: BaseException | None) -> None:
        """The caller has taken the file's `close`, to call it or to pass it on."""
        self._requests[_thread_and_task()] = failure

    def carrying(self, failure: BaseException | None, close: Callable[[], None]) -> Callable[[], None]:
        """A wrapper's `close`, which notes the caller's request only if it is called."""
        taker = _thread_and_task()

        def close_as_requested() -> None:
            self._requests[taker] = failure
            close()

        return close if failure is None else close_as_requested

    def forget_requests(self) -> None:
        self._requests.clear()

    def known_failure(self) -> BaseException | None:
        """The exception in whose handler someone else took `close`."""
        closer = _thread_and_task()
        return next((it for who, it in self._requests.copy().items() if who != closer and it is not None), None)


def failures_being_handled() -> list[BaseException]:
    job = _jobs.current()
    return _with_context(_exception()) + _with_context(job.failure if job else None)


def failure_since(earlier: list[BaseException]) -> BaseException | None:
    """What to raise in place of a save, if an exception is being handled that is not one of `earlier`."""
    failure = _exception()
    return None if failure is None or _is_among(failure, earlier) else _as_error(failure)


def destructors_running() -> set[tuple[int, int]]:
    """One mark for each on this thread, whether it is written in Python or in C."""
    running = (it for it in _stack() if it.f_code.co_name == "__del__" or _instruction(it).startswith(_DROPS))
    return {(id(frame), id(frame.f_code)) for frame in running}


def compiled_destructors_running() -> int:
    """Those of `io`'s wrappers and of Arrow's streams may run under any call, and only the machine's stack has them."""
    callers: list[str] = native.get().compiled_callers()
    return sum("CloseFromDestructor" in it or it.startswith("PyObject_CallFinalizer") for it in callers)


def collection_running() -> object:
    """A mark of this thread's collection of cycles, or `None`. The collector's destructors show on neither stack."""
    phase, mark = _last_phase.args
    if phase == "start" and mark is getattr(_phases_here, "start", None):
        return mark
    # The last collections call no callback, and only destructors run by then.
    return sys.is_finalizing() or None


def is_duckdb_giving_up() -> bool:
    """It closes a failed query's files before it raises."""
    return "duckdb" in sys.modules and any("AbortWrite" in it for it in native.get().compiled_callers())


def _exception() -> BaseException | None:
    """The exit handlers of a program that has crashed count as a `finally` around it."""
    failure: BaseException | None = getattr(sys, "last_value", None)
    if failure is None or sys.exception() is not None:
        return sys.exception()
    # A prompt, a debugger or a test runner sets that too, and goes on.
    is_prompt = hasattr(sys, "ps1") or sys.flags.inspect
    has_left_all_frames = failure.__traceback__ is not None and failure.__traceback__.tb_frame.f_back is None
    is_exit_handler = (main := threading.main_thread()).ident == threading.get_ident() and not main.is_alive()
    return failure if is_exit_handler and has_left_all_frames and not is_prompt else None


def _as_error(failure: BaseException) -> BaseException:
    """A signal's handler may exit with 0 in the middle of a file, and a generator ends when its consumer fails."""
    ends = GeneratorExit | StopIteration | StopAsyncIteration
    if isinstance(failure, ends) or isinstance(failure, SystemExit) and not failure.code:
        return Local(f"a file was not saved, since {type(failure).__name__} came while it was being written")
    return failure


def _is_among(failure: BaseException, others: list[BaseException]) -> bool:
    return any(failure is other for other in others)


def _thread_and_task() -> _Party:
    loop = asyncio._get_running_loop()
    return threading.get_ident(), None if loop is None else asyncio.current_task(loop)


def _with_context(failure: BaseException | None) -> list[BaseException]:
    failures = list[BaseException]()
    while failure is not None and not _is_among(failure, failures):
        failures.append(failure)
        failure = failure.__context__
    return failures


def _stack() -> Iterator[FrameType]:
    frame = sys._getframe().f_back
    while frame is not None:
        yield frame
        frame = frame.f_back


def _instruction(frame: FrameType) -> str:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]]
