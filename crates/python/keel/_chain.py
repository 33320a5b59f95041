"""Finds Keel under the file systems that fsspec lays over it, as in `simplecache::keel://`."""

import contextlib
import os
from typing import Any

from fsspec.implementations.cached import CachingFileSystem
from fsspec.implementations.dirfs import DirFileSystem


def ends_in_keel(fs: Any) -> bool:
    while isinstance(fs, CachingFileSystem | DirFileSystem):
        # A cache answers `vars` with its target's, and has no target while it is being made.
        fs = object.__getattribute__(fs, "__dict__").get("fs")
    return getattr(fs, "protocol", None) == "keel"


def layers(fs: Any, path: str) -> list[tuple[Any, str]]:
    """Each file system from this one down to Keel's, with its name for the path."""
    if isinstance(fs, DirFileSystem):
        return [(fs, path), *layers(fs.fs, fs._join(path))]
    if isinstance(fs, CachingFileSystem):
        return [(fs, path), *layers(fs.fs, fs._strip_protocol(path) + "/" * os.fspath(path).endswith("/"))]
    return [(fs, path)]


def transactions_holder(fs: Any, path: str) -> Any:
    """The first of the layers that is in a transaction, or else this one."""
    return next((layer for layer, _ in layers(fs, path) if layer._intrans), fs)


def place_of_copy(cache: Any, path: str) -> str:
    return str(os.path.join(cache.storage[-1], cache._mapper(cache._strip_protocol(path))))


def forget_copies(fs: Any, path: str) -> None:
    for layer, name in layers(fs, path):
        if isinstance(layer, CachingFileSystem):
            with contextlib.suppress(FileNotFoundError):
                os.unlink(place_of_copy(layer, name))
