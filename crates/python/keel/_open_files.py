"""`fsspec.open` puts a text wrapper of its own over a writer. This makes it pass on how it ended, as Keel's does."""

import functools
from collections.abc import Callable
from typing import Any

from fsspec.core import OpenFile, PickleableTextIOWrapper

from ._closing import failure_since
from ._writer import Writer


def take_over() -> None:
    theirs = OpenFile.__enter__

    @functools.wraps(theirs)
    def __enter__(opener: Any) -> Any:
        file = theirs(opener)
        if type(file) is PickleableTextIOWrapper and isinstance(writer := next(iter(opener.fobjects), None), Writer):
            file._writer, file.__class__ = writer, _Text
        return file

    OpenFile.__enter__ = __enter__


class _Text(PickleableTextIOWrapper):  # type: ignore[misc]
    _writer: Writer

    @property
    def close(self) -> Callable[[], None]:
        return self._writer._handover.carrying(failure_since(self._writer._earlier_failures), super().close)

    def __del__(self) -> None:
        """The writer can see a destructor that is written in Python, whatever lies between them."""
        super().__del__()
