"""Why a file is being closed. Tools close theirs in a `finally` or a destructor, and tell it nothing."""

import asyncio
import dis
import gc
import sys
import threading
from collections.abc import Iterator
from types import CodeType, FrameType

from ._errors import Local
from ._process import native

# These instructions call nothing. Code runs under them only because they have dropped an object's last reference.
_DROPS = ("POP_TOP", "POP_EXCEPT") + tuple(
    f"{verb}_{scope}" for verb in ("STORE", "DELETE") for scope in ("FAST", "NAME", "GLOBAL", "DEREF")
)

_Party = tuple[int, asyncio.Task[object] | None]


class Handover:
    """Follows a file from the thread or task that writes it to another, which closes it and knows of no exception."""

    def __init__(self) -> None:
        self._author = self._earlier_author = _thread_and_task()
        self._authors_first_call: object = None
        self._functions = {frame.f_code for frame in _stack()}
        self._requests: dict[_Party, BaseException | None] = {}

    def note_write(self, caller: CodeType | None) -> None:
        if (writer := _thread_and_task()) != self._author:
            self._earlier_author, self._author, self._authors_first_call = self._author, writer, _programs_call()
        self._requests.pop(writer, None)
        if caller not in self._functions:
            self._functions.update(frame.f_code for frame in _stack())

    def note_request(self, failure: BaseException | None) -> None:
        """The caller has taken the file's `close`, to call it or to pass it on."""
        self._requests[_thread_and_task()] = failure

    def forget_requests(self) -> None:
        self._requests.clear()

    def known_failure(self) -> BaseException | None:
        """The exception in whose handler someone else took `close`."""
        closer = _thread_and_task()
        return next((it for who, it in self._requests.copy().items() if who != closer and it is not None), None)

    def likely_failure(self, earlier: list[BaseException]) -> BaseException | None:
        """What a function that wrote the file is handling now, unless its author has passed `close` on before."""
        # A wrapper writes its last bytes as it closes, which makes nobody an author.
        author = self._earlier_author if self._authors_first_call == _programs_call() else self._author
        for failure in [] if author in self._requests else _handled_by(*author):
            handler = failure.__traceback__
            if handler and handler.tb_frame.f_code in self._functions and not _is_among(failure, earlier):
                return _as_error(failure)
        return None


def failures_being_handled() -> list[BaseException]:
    return _with_context(sys.exception())


def failure_since(earlier: list[BaseException]) -> BaseException | None:
    """What to raise in place of a save, if an exception is being handled that is not one of `earlier`."""
    failure = sys.exception()
    return None if failure is None or _is_among(failure, earlier) else _as_error(failure)


def destructors_running() -> set[tuple[int, int]]:
    """One mark for each on this thread, whether it is written in Python or in C."""
    running = (it for it in _stack() if it.f_code.co_name == "__del__" or _instruction(it).startswith(_DROPS))
    return {(id(frame), id(frame.f_code)) for frame in running}


def is_arrow_dropping_a_stream() -> bool:
    """Arrow's compressed and buffered streams close their file in a destructor, which may run under any call."""
    return "pyarrow" in sys.modules and any("CloseFromDestructor" in it for it in native.get().compiled_callers())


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


def _handled_by(thread: int, task: asyncio.Task[object] | None) -> list[BaseException]:
    is_running = task is None or asyncio.current_task(task.get_loop()) is task
    state: object = sys._current_exceptions().get(thread) if is_running else None
    # Python 3.11 gives it as `sys.exc_info` does.
    states, coroutine = [state[1] if isinstance(state, tuple) else state], task and task.get_coro()
    while (awaited := getattr(coroutine, "cr_await", None)) is not None:
        # A coroutine that waits has no attribute for its exception, but shows it to the collector, last of all.
        states.append(gc.get_referents(coroutine)[-1])
        coroutine = awaited
    return [failure for it in states if isinstance(it, BaseException) for failure in _with_context(it)]


def _with_context(failure: BaseException | None) -> list[BaseException]:
    failures = list[BaseException]()
    while failure is not None and not _is_among(failure, failures):
        failures.append(failure)
        failure = failure.__context__
    return failures


def _programs_call() -> object:
    """The instruction that called the outermost wrapper's method."""
    call: object = ()
    for frame in _stack():
        if frame.f_code.co_name in ("write", "flush", "close", "_close", "__exit__") and frame.f_back:
            package = str(frame.f_globals.get("__name__")).partition(".")[0]
            if package in ("keel", "fsspec") or package in sys.stdlib_module_names:
                call = frame.f_back.f_code, frame.f_back.f_lasti
    return call


def _stack() -> Iterator[FrameType]:
    frame = sys._getframe().f_back
    while frame is not None:
        yield frame
        frame = frame.f_back


def _instruction(frame: FrameType) -> str:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]]
