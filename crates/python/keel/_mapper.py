"""fsspec's mapper takes any error for a missing key, and a key for a pattern. This one does neither."""

import contextlib
from collections.abc import Iterable
from typing import Any

from fsspec import FSMap

from ._awaiting import wait_for
from ._errors import NotFound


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
            self.fs.rm_file(self._key_to_str(key))
        except self.missing_exceptions as error:
            raise KeyError(key) from error

    def delitems(self, keys: Iterable[object]) -> None:
        wait_for(self.fs._together, (self.fs._rm_file(self._key_to_str(key)) for key in keys))

    def getitems(self, keys: Iterable[object], on_error: str = "raise") -> Any:
        found = super().getitems(keys, "return" if on_error == "omit" else on_error)
        if on_error != "omit":
            return found
        for value in found.values():
            if isinstance(value, Exception) and not isinstance(value, KeyError):
                raise value
        return {key: value for key, value in found.items() if not isinstance(value, KeyError)}

    def clear(self) -> None:
        if self.fs.exists(self.root):
            with contextlib.suppress(NotFound):
                self.fs.rm(self.root, recursive=True)
