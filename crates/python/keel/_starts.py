"""A thread or task that an exception's handler starts counts as a part of that handler, for as long as that runs.

So it is in `finally: await shield(clean_up(file))`. Unlike a pool's job, it may live on and do other work. It gets only
a mark. The files that are open keep the exception, so that it is freed with them.
"""

import asyncio
import functools
import gc
import sys
import threading
import weakref
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any, NamedTuple


class _Handler(NamedTuple):
    failure: BaseException
    thread: int
    task: asyncio.Task[Any] | None


# A chain of retries may be endless, with each task started by the last one's handler.
_MOST_MARKS = 8

_watchers: weakref.WeakValueDictionary[int, "Starts"] = weakref.WeakValueDictionary()
_tasks_marks: ContextVar[tuple[object, ...]] = ContextVar("marks", default=())


class Starts:
    """The handlers that have started a thread or task while one file has been open."""

    def __init__(self) -> None:
        self._handlers: dict[tuple[int, int, int], tuple[_Handler, set[object]]] = {}
        _watchers[id(self)] = self

    def stop(self) -> None:
        _watchers.pop(id(self), None)
        self._handlers.clear()

    def callers_failures(self) -> Iterator[BaseException]:
        for handler, marks in self._handlers.copy().values():
            threads = (vars(it).get("_keels_mark") for it in threading.enumerate() if it.ident == threading.get_ident())
            if not marks.isdisjoint([*threads, *_tasks_marks.get()]) and _runs(handler):
                yield handler.failure

    def _note(self, mark: object, handler: _Handler) -> None:
        if (key := (id(handler.failure), handler.thread, id(handler.task))) not in self._handlers:
            for old_key, (old, _) in self._handlers.copy().items():
                if not _runs(old):
                    self._handlers.pop(old_key, None)
        self._handlers.setdefault(key, (handler, set()))[1].add(mark)


def take_over() -> None:
    start_thread: Callable[..., None] = threading.Thread.start
    create_task: Callable[..., Any] = asyncio.BaseEventLoop.create_task

    @functools.wraps(start_thread)
    def start(thread: threading.Thread, *args: Any, **kwargs: Any) -> None:
        # Such a pool's thread serves other callers too, and `_jobs` follows each job.
        if sys.exception() and sys._getframe(1).f_globals.get("__name__") != "concurrent.futures.thread":
            _note(vars(thread).setdefault("_keels_mark", object()))
        start_thread(thread, *args, **kwargs)

    @functools.wraps(create_task)
    def create(*args: Any, **kwargs: Any) -> Any:
        if not _note(mark := object()):
            return create_task(*args, **kwargs)
        token = _tasks_marks.set((mark, *_tasks_marks.get())[:_MOST_MARKS])
        try:
            return create_task(*args, **kwargs)
        finally:
            _tasks_marks.reset(token)

    threading.Thread.start = start  # type: ignore[method-assign,assignment]
    asyncio.BaseEventLoop.create_task = create  # type: ignore[method-assign]


def _note(mark: object) -> bool:
    if (failure := sys.exception()) is None or not _watchers:
        return False
    loop = asyncio._get_running_loop()
    handler = _Handler(failure, threading.get_ident(), None if loop is None else asyncio.current_task(loop))
    for reference in _watchers.valuerefs():
        if (starts := reference()) is not None:
            starts._note(mark, handler)
    return True


def _runs(handler: _Handler) -> bool:
    """Python shows what a thread is handling. For a coroutine that waits, that is the last object that it refers to."""
    # In Python 3.11, a collection within that call may wait for a lock that the call holds.
    collects = gc.isenabled()
    try:
        gc.disable()
        handled: Any = sys._current_exceptions().get(handler.thread)
    finally:
        if collects:
            gc.enable()
    found = [handled[1] if isinstance(handled, tuple) else handled]
    coroutine = None if handler.task is None else handler.task.get_coro()
    while coroutine is not None:
        found += gc.get_referents(coroutine)[-1:]
        coroutine = getattr(coroutine, "cr_await", None)
    return any(it is handler.failure for it in found)
