"""Leaves only reading to a cache of fsspec's that lies over Keel.

Such a cache takes any error for a missing file. It writes to its own copy, however old, and tells its target nothing
until it uploads that, for whatever reason it was closed. fsspec gives the target no say in this. But a cache looks up
all its attributes in one method, and so `take_over` can answer for some. Caches over other stores stay as they are.
"""

import os
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.implementations.cached import CachingFileSystem, SimpleCacheFileSystem, WholeFileCacheFileSystem

from . import _chain, _changes, _stale
from ._draft import Draft
from ._errors import Invalid
from ._layers import layered
from ._transaction import Deferred, Transaction
from ._writer import Writer

# A cache passes these on to its target, as it does their asynchronous forms.
_UPDATES = {
    "copy",
    "cp",
    "cp_file",
    "delete",
    "move",
    "mv",
    "mv_file",
    "pipe",
    "pipe_file",
    "put",
    "put_file",
    "rename",
    "rm",
    "rm_file",
    "touch",
    "upload",
}

# These may fetch a copy. One that a cache lacks is its target's.
_READS = {"_open", "cat", "cat_ranges"}
_ASYNCHRONOUS_READS = {"_cat_file", "_cat_ranges"}


def take_over() -> None:
    theirs = CachingFileSystem.__getattribute__
    ours = {name for name in vars(_OverKeel) if not name.startswith("__")}

    def __getattribute__(cache: Any, name: str) -> Any:
        if (name in ours or name.lstrip("_") in _UPDATES) and _chain.ends_in_keel(cache):
            _stale.watch(cache)
            if name in ours:
                return getattr(_OverKeel(cache), name)
        if (name in _READS or name in _ASYNCHRONOUS_READS) and _chain.ends_in_keel(cache):
            if name == "_open" and not isinstance(cache, WholeFileCacheFileSystem):
                return _refuse_blocks
            return partial(_read if name in _READS else _read_async, theirs(cache, name))
        return theirs(cache, name)

    CachingFileSystem.__getattribute__ = __getattribute__


def _refuse_blocks(*_: object, **__: object) -> None:
    raise Invalid("blockcache cannot keep parts of Keel's files; use simplecache or filecache, or no cache at all")


def _read(call: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    return _stale.reading(partial(call, *args, **kwargs))


async def _read_async(call: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    return await _stale.reading_async(partial(call, *args, **kwargs))


class _OverKeel:
    """The attributes that replace a cache's own."""

    def __init__(self, cache: Any) -> None:
        self.cache = cache

    @property
    def transaction(self) -> Transaction:
        if not isinstance(transaction := self.cache._transaction, Transaction):
            transaction = self.cache._transaction = Transaction(self.cache)
        return transaction

    @property
    def _intrans(self) -> bool:
        """A fork's child is in no transaction, since nobody would complete its copy."""
        return bool(object.__getattribute__(self.cache, "_intrans")) and self.transaction.process == os.getpid()

    def exists(self, path: str, **kwargs: Any) -> bool:
        return _type_of(self.cache, path, **kwargs) is not None

    def isfile(self, path: str) -> bool:
        return _type_of(self.cache, path) == "file"

    def isdir(self, path: str) -> bool:
        return _type_of(self.cache, path) == "directory"

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: object = None,
        cache_options: object = None,
        compression: str | None = None,
        **kwargs: Any,
    ) -> Any:
        cache = self.cache
        if _only_reads(mode):
            return type(cache).open(cache, path, mode, block_size, cache_options, compression, **kwargs)
        pending = partial(_Pending, cache._strip_protocol(path))
        return layered(cache, partial(_begin, cache), pending, path, mode, compression, kwargs)

    def open_many(self, files: Any, **kwargs: Any) -> Any:
        if _only_reads(files.mode):
            return _read(type(self.cache).open_many, self.cache, files, **kwargs)
        try:
            return [file.open() for file in files]
        except BaseException:
            for draft in (draft for file in files for draft in file.fobjects[:1]):
                draft.discard()
            raise

    def commit_many(self, files: object) -> None:
        """Each was saved when it was closed."""

    def pipe(self, path: Any, value: Any = None, **kwargs: Any) -> None:
        if not isinstance(self.cache, SimpleCacheFileSystem):
            self.cache.fs.pipe(path, value, **kwargs)
            return
        with _changes.as_one_call():
            for name, data in (path if isinstance(path, Mapping) else {path: value}).items():
                self.pipe_file(name, data, **kwargs)
                if not self._intrans:
                    _changes.note(name)

    async def _pipe_file(self, path: str, *args: Any, **kwargs: Any) -> None:
        """zarr builds on each chunk that it reads, so not even a kill may leave the old copy to a later run."""
        _chain.forget_copies(self.cache, path)
        await self.cache.fs._pipe_file(path, *args, **kwargs)

    def pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **kwargs: Any) -> None:
        kwargs.setdefault("autocommit", not (self._intrans and isinstance(self.cache, SimpleCacheFileSystem)))
        with self.open(path, "xb" if mode == "create" else "wb", **kwargs) as file:
            file.write(value)

    def write_bytes(self, path: str, value: bytes, **kwargs: Any) -> None:
        self.pipe_file(path, value, autocommit=True, **kwargs)

    def write_text(self, *args: Any, **kwargs: Any) -> Any:
        return AbstractFileSystem.write_text(self.cache, *args, autocommit=True, **kwargs)

    def _check_file(self, path: str) -> Any:
        """Where the cached copy is. A cache's transaction reads what it has written."""
        if (pending := _pending(self.cache, path)) is None:
            is_current = _stale.is_current(self.cache, path)
            return _unless_stale(self.cache, path, is_current, type(self.cache)._check_file(self.cache, path))
        details = {"original": path, "fn": pending.fn, "blocks": True}
        return pending.fn if isinstance(self.cache, SimpleCacheFileSystem) else (details, pending.fn)

    async def _check_file_async(self, path: str) -> Any:
        is_current = _stale.is_current(self.cache, path)
        return _unless_stale(self.cache, path, is_current, await type(self.cache)._check_file_async(self.cache, path))


def _unless_stale(cache: Any, path: str, is_current: bool | None, found: Any) -> Any:
    """Once a file has changed, only the copy in the cache's last folder counts, since no other is ever replaced."""
    if is_current is None or not found:
        return found
    copy = _chain.place_of_copy(cache, path)
    return ((found[0], copy) if isinstance(found, tuple) else copy) if is_current else None


class _Pending(Deferred):
    """A file of a cache's transaction, with what the cache's `ls` and `info` ask of one."""

    closed = True

    def __init__(self, path: str, draft: Any) -> None:
        super().__init__(draft)
        self.path, self.fn, self.size = path, draft.name, None

    def tell(self) -> int:
        return os.path.getsize(self.fn)


def _begin(cache: Any, path: str, mode: str, autocommit: bool, **options: Any) -> Writer:
    if (plain := mode.replace("+", "")) not in ("rb", "wb", "xb", "ab"):
        raise ValueError(f"cannot open {path!r} with {mode!r}")
    make: Callable[..., Writer] = partial(
        Draft, _chain.place_of_copy(cache, path), mode, partial(_chain.forget_copies, cache, path)
    )
    pending = _pending(cache, path) if plain in ("rb", "ab") else None
    if pending and (earlier := pending.writer()) and earlier.closed:
        draft = make(earlier.project, earlier.path, earlier._take(), earlier._labels)
        draft._basis = earlier._basis
        with open(pending.fn, "rb") as written:
            draft._begin_with(written)
        draft.autocommit = autocommit
        _chain.transactions_holder(cache, path).transaction.files.remove(pending)
        earlier.discard()
    else:
        fs, address = _chain.layers(cache, path)[-1]
        draft = fs._begin(make, address, plain, autocommit, **options)
    if plain == "rb":
        draft.seek(0)
    return draft


def _pending(cache: Any, path: str) -> _Pending | None:
    holder = _chain.transactions_holder(cache, path)
    files = [file for file in list(holder.transaction.files) if isinstance(file, _Pending)] if holder._intrans else []
    path = cache._strip_protocol(path)
    return next((file for file in reversed(files) if file.path == path and os.path.exists(file.fn)), None)


def _type_of(cache: Any, path: str, **options: Any) -> object:
    try:
        return cache.info(path, **options)["type"]
    except FileNotFoundError:
        return None


def _only_reads(mode: str) -> bool:
    return "r" in mode and "+" not in mode
