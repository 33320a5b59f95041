"""Keeps fsspec's caches from showing a file as it was before this process changed it.

A stale copy passes for a missing one, and so is replaced by the next read. It is deleted only at the exit, since the
program may have its local name, and another process may be about to open it.
"""

import asyncio
import atexit
import contextlib
import mmap
import os
import threading
import time
import weakref
from collections.abc import Awaitable, Callable, Iterator
from contextvars import ContextVar
from typing import Any, TypeVar

from . import _chain
from ._process import PerProcess

T = TypeVar("T")

_SLOTS = 1 << 20
_RETRY_SECONDS = 0.005

# How often the addresses of each slot have changed. Two that share a slot cost a needless fetch.
_changes = memoryview(mmap.mmap(-1, 4 * _SLOTS, mmap.MAP_PRIVATE)).cast("I")
# For a copy's place: the count of changes that has been heeded, and the stale file that was there by then.
_heeded: dict[str, int] = {}
_stale: dict[str, tuple[int, int] | None] = {}
# Stale copies that no read has looked for since.
_unheeded: set[str] = set()
_caches: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
_lock = PerProcess(threading.RLock)


class _Read:
    """A call of a cache's, with the copies that it may be fetching, and their slots."""

    def __init__(self, blocks: bool) -> None:
        self.thread, self.blocks, self.copies = threading.get_ident(), blocks, dict[str, int]()


class _EarlierFetch(BaseException):
    """A read that began before the change may yet put the old bytes in place. A cache would swallow an `Exception`."""


_reads: PerProcess[set[_Read]] = PerProcess(set)
_read: ContextVar[_Read] = ContextVar("read")


def watch(cache: Any) -> None:
    if id(cache) not in _caches:
        _caches[id(cache)] = cache


def note(address: str) -> None:
    """This file may have changed."""
    path = os.fspath(address).removeprefix("keel://").removeprefix("keel::").strip("/")
    with _lock.get():
        _changes[hash(path) % _SLOTS] += 1
        for reference in _caches.valuerefs():
            if (cache := reference()) is not None:
                folder = f"{_address(cache, '')}/".lstrip("/")
                # A program's own `cache_mapper` may refuse a path that it never caches.
                with contextlib.suppress(Exception):
                    copy = _chain.place_of_copy(cache, path.removeprefix(folder))
                    if path.startswith(folder) and os.path.exists(copy):
                        _unheeded.add(copy)


def is_current(cache: Any, path: str) -> bool | None:
    """Whether the cache's own copy has this process's changes. It is `None` if there have been none."""
    copy, slot, read = _chain.place_of_copy(cache, path), hash(_address(cache, path)) % _SLOTS, _current_read()
    with _lock.get():
        if _changes[slot] > _heeded.get(copy, 0) and not (read and copy in read.copies):
            fetchers = {other.thread for other in _reads.get().copy() if copy in other.copies}
            # A blocking call cannot wait for a task of its own thread, which in turn cannot go on meanwhile.
            if read and fetchers - ({read.thread} if read.blocks else set()):
                raise _EarlierFetch
            _stale[copy] = _identity(copy)
            if not fetchers:
                _heeded[copy] = _changes[slot]
                _unheeded.discard(copy)
        if read:
            read.copies[copy] = slot
        if not _changes[slot]:
            return None
        if _identity(copy) in (None, _stale.get(copy)):
            return False
        _stale.pop(copy, None)
        return True


def reading(call: Callable[[], T]) -> T:
    while True:
        with _as_one_read(blocks=True):
            return call()
        time.sleep(_RETRY_SECONDS)


async def reading_async(call: Callable[[], Awaitable[T]]) -> T:
    while True:
        with _as_one_read(blocks=False):
            return await call()
        await asyncio.sleep(_RETRY_SECONDS)


@contextlib.contextmanager
def _as_one_read(blocks: bool) -> Iterator[None]:
    """The outermost ends with no result if it must wait for an earlier fetch."""
    if _current_read():
        yield
        return
    token = _read.set(read := _Read(blocks))
    try:
        _reads.get().add(read)
        yield
    except _EarlierFetch:
        pass
    finally:
        with _lock.get():
            _reads.get().discard(read)
            _unheeded.update(copy for copy, slot in read.copies.items() if _changes[slot] > _heeded.get(copy, 0))
        # A task that is collected ends in another context.
        with contextlib.suppress(ValueError):
            _read.reset(token)


def _current_read() -> _Read | None:
    return read if (read := _read.get(None)) in _reads.get() else None


def _address(cache: Any, path: str) -> str:
    keel, name = _chain.layers(cache, path)[-1]
    return str(keel._strip_protocol(name))


def _identity(copy: str) -> tuple[int, int] | None:
    try:
        found = os.stat(copy)
    except OSError:
        return None
    return found.st_ino, found.st_mtime_ns


@atexit.register
def _delete_all() -> None:
    for copy in [*_unheeded, *(copy for copy, file in _stale.copy().items() if _identity(copy) == file)]:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(copy)
