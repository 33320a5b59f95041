"""Awaits the compiled half's calls in any asyncio event loop, with no thread for each."""

import asyncio
import itertools
import weakref
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, TypeVar, cast

from fsspec.asyn import get_loop, sync

from ._errors import OutcomeUnknown
from ._native import Call, Completions
from ._process import PerProcess, native

T = TypeVar("T")


class _Waiters:
    """The calls that one event loop is waiting for, by their tokens."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.completions: Completions = native.get().Completions()
        self.futures: dict[int, asyncio.Future[None]] = {}
        self.tokens = itertools.count()
        loop.add_reader(self.completions.fileno(), self._wake)

    def _wake(self) -> None:
        for token in self.completions.take():
            future = self.futures.get(token)
            if future is not None and not future.done():
                future.set_result(None)


_loops: PerProcess[weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Waiters]] = PerProcess(
    weakref.WeakKeyDictionary
)


async def finish(call: Call[T]) -> T:
    """Runs a call to its end. Cancelling this cancels the call."""
    loop, loops = asyncio.get_running_loop(), _loops.get()
    waiters = loops.get(loop) or loops.setdefault(loop, _Waiters(loop))
    token = next(waiters.tokens)
    ended = waiters.futures[token] = loop.create_future()
    try:
        call.start(waiters.completions, token)
        await ended
        return call.wait()
    finally:
        del waiters.futures[token]
        call.cancel()


def wait_for(call: Callable[..., Awaitable[T]], /, *args: object, timeout: float | None = None, **options: object) -> T:
    """Runs a call on fsspec's event loop. Unlike fsspec's `sync`, it ends the call if this thread is interrupted."""
    loop, tasks, has_left = get_loop(), list[Any](), False

    async def run() -> T | None:
        tasks.append(asyncio.current_task())
        return None if has_left else await call(*args, **options)

    try:
        return cast(T, sync(loop, run, timeout=timeout))
    except BaseException:
        has_left = True
        for task in tasks:
            loop.call_soon_threadsafe(task.cancel)
        raise


async def together(calls: Iterable[Coroutine[Any, Any, T]], at_once: int, returns_errors: bool) -> list[T]:
    """After a failure it begins no more calls, and raises once those under way have ended. Cancelling it ends them."""
    waiting, results, failures = (deque(enumerate(calls)), dict[int, Any](), list[Exception]())

    async def work() -> None:
        while waiting and not failures:
            place, call = waiting.popleft()
            try:
                results[place] = await call
            except Exception as error:
                results[place] = error
                failures.extend([] if returns_errors else [error])

    try:
        await asyncio.gather(*(work() for _ in range(min(len(waiting), at_once) if at_once > 0 else len(waiting))))
    finally:
        for _, call in waiting:
            call.close()
    if failures:
        # Any other would say that nothing was changed.
        raise next((it for it in failures if isinstance(it, OutcomeUnknown)), failures[0])
    return [results[place] for place in range(len(results))]
