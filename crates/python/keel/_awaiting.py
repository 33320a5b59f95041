"""Awaits the compiled half's calls in any asyncio event loop, with no thread for each."""

import asyncio
import itertools
import weakref
from typing import TypeVar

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
