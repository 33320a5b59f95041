"""Keeps fsspec's caches from showing a file as it was before this process changed it.

A stale copy is deleted only when a cache next looks for it, or at the exit, since the program may have its local name.
"""

import atexit
import contextlib
import os
import threading
import weakref
from typing import Any

from . import _chain
from ._process import PerProcess

_caches: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
_copies: set[str] = set()
_lock = PerProcess(threading.RLock)


def watch(cache: Any) -> None:
    if id(cache) not in _caches:
        _caches[id(cache)] = cache


def note(address: str) -> None:
    """This file may have changed."""
    for reference in _caches.valuerefs():
        if (cache := reference()) is not None:
            keel, top = _chain.layers(cache, "")[-1]
            folder, path = f"{keel._strip_protocol(top)}/".lstrip("/"), keel._strip_protocol(address)
            # A program's own `cache_mapper` may refuse a path that it never caches.
            with contextlib.suppress(Exception):
                copy = _chain.place_of_copy(cache, path.removeprefix(folder))
                if path.startswith(folder) and os.path.exists(copy):
                    _copies.add(copy)


def forget(cache: Any, path: str) -> None:
    if _copies:
        _delete(_chain.place_of_copy(cache, path))


def _delete(copy: str) -> None:
    # A second reader must not delete the copy that the first has just fetched.
    with _lock.get():
        if copy in _copies:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(copy)
            _copies.discard(copy)


@atexit.register
def _delete_all() -> None:
    for copy in list(_copies):
        _delete(copy)
