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

    OpenFile.__enter__, OpenFile.close = __enter__, _Close(OpenFile.close)


class _Close:
    """Carries the exception in whose handler `close` is taken to the thread that calls it."""

    def __init__(self, theirs: Any) -> None:
        self._theirs = theirs

    def __get__(self, opener: Any, kind: type | None = None) -> Any:
        close = self._theirs.__get__(opener, kind)
        if isinstance(writer := next(iter(getattr(opener, "fobjects", [])), None), Writer):
            return writer._handover.carrying(failure_since(writer._earlier_failures), close)
        return close


class _Text(PickleableTextIOWrapper):  # type: ignore[misc]
    _writer: Writer

    @property
    def close(self) -> Callable[[], None]:
        return self._writer._handover.carrying(failure_since(self._writer._earlier_failures), super().close)

    def __del__(self) -> None:
        """The writer can see a destructor that is written in Python, whatever lies between them."""
        super().__del__()
