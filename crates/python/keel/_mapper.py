"""fsspec's mapper takes any error for a missing key, and a key for a pattern. This one does neither."""

import contextlib
import functools
from collections.abc import Iterable
from glob import has_magic
from typing import Any

from fsspec import FSMap
from fsspec.implementations.cached import CachingFileSystem

from . import _chain, _stale
from ._awaiting import wait_for
from ._errors import NotFound


def take_over() -> None:
    """`fsspec.get_mapper`, a cache and a pickle each make an `FSMap`, and do not ask the file system for its own."""
    theirs = FSMap.__init__

    @functools.wraps(theirs)
    def __init__(mapper: Any, root: str, fs: Any, *args: Any, **kwargs: Any) -> None:
        if type(mapper) is FSMap and _chain.ends_in_keel(fs):
            mapper.__class__ = Mapper
        theirs(mapper, root, fs, *args, **kwargs)

    FSMap.__init__ = __init__


class Mapper(FSMap):  # type: ignore[misc]
    def __getitem__(self, key: object, default: object = None) -> Any:
        try:
            return self.fs.cat_file(self._key_to_str(key))
        except self.missing_exceptions as error:
            if default is None:
                raise KeyError(key) from error
            return default

    def __delitem__(self, key: object) -> None:
        try:
            self.delitems([key])
        except self.missing_exceptions as error:
            raise KeyError(key) from error

    def delitems(self, keys: Iterable[object]) -> None:
        paths, (keel, _) = list(map(self._key_to_str, keys)), _chain.layers(self.fs, self.root)[-1]
        try:
            wait_for(keel._rm_files, [_chain.layers(self.fs, path)[-1][1] for path in paths])
        finally:
            for path in paths:
                _chain.forget_copies(self.fs, path)

    def getitems(self, keys: Iterable[object], on_error: str = "raise") -> Any:
        found = dict.fromkeys(keys)
        # fsspec reads these all at once, by a call that takes patterns.
        if plain := [key for key in found if not has_magic(_chain.layers(self.fs, self._key_to_str(key))[-1][1])]:
            found |= super().getitems(plain, "raise" if on_error == "raise" else "return")
        for key in found.keys() - plain:
            try:
                found[key] = self[key]
            except (KeyError, OSError) as error:
                found[key] = error
        if on_error == "omit":
            found = {key: value for key, value in found.items() if not isinstance(value, KeyError)}
        for value in found.values():
            if isinstance(value, Exception) and on_error != "return":
                raise value
        return found

    def clear(self) -> None:
        *layers, (keel, root) = _chain.layers(self.fs, self.root)
        for cache in (layer for layer, _ in layers if isinstance(layer, CachingFileSystem)):
            _stale.watch(cache)
        if keel.isdir(folder := f"{root.rstrip('/')}/"):
            with contextlib.suppress(NotFound):
                keel.rm(folder, recursive=True)
