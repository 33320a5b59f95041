"""A file that is open for reading."""

from __future__ import annotations

import io
from functools import partial
from typing import TYPE_CHECKING

from . import _native
from ._errors import NotFound
from ._process import PerProcess
from ._values import Version, entry_of

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

    from ._project import Project


class Reader(io.BufferedReader):
    """One version of a file, which later saves do not change. No byte is returned before it is verified.

    After a fork or pickling it goes on with the same version, from the same position.
    """

    def __init__(self, project: Project, opened: _native.Reader) -> None:
        self.project = project
        self.entry = entry_of(opened.entry())
        assert self.entry.version is not None
        self.size = self.entry.size
        self.version = self.entry.version.number
        """A save with this as its `if_version` replaces nothing that was not seen."""
        self._native = PerProcess(partial(_reopen, project, self.entry.path, self.entry.version), opened)
        super().__init__(_Unbuffered(self._native, self.size))

    def __repr__(self) -> str:
        return f"<keel.Reader {self.project.name + '/' + self.entry.path!r}, version {self.version}>"

    def __reduce_ex__(self, protocol: object) -> tuple[object, ...]:
        return _resume, (self.project, self._native, self.tell())

    def read_at(self, offset: int, length: int) -> bytes:
        """Up to `length` bytes from `offset` on. It leaves the position alone, so threads may call it at once."""
        if self.closed or offset < 0 or length < 0:
            raise ValueError("the file is closed" if self.closed else "an offset or a length may not be negative")
        return self._native.get().read_at(offset, length).wait()


class _Unbuffered(io.RawIOBase):
    def __init__(self, opened: PerProcess[_native.Reader], size: int) -> None:
        self.mode = "rb"
        self._opened, self._size, self._position = opened, size, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        position = offset + (0, self._position, self._size)[whence]
        if position < 0:
            raise ValueError("cannot seek to before the start of a file")
        self._position = position
        return position

    def readinto(self, buffer: WriteableBuffer) -> int:
        with memoryview(buffer).cast("B") as view:
            count = self._opened.get().read_parts_at(self._position, len(view)).wait().copy_to(view)
        self._position += count
        return count

    def readall(self) -> bytes:
        data = self._opened.get().read_at(self._position, self._size).wait()
        self._position += len(data)
        return data


def _reopen(project: Project, path: str, version: Version) -> _native.Reader:
    opened = project._native.get().open(path, version.number).wait()
    # The project may have been removed and made anew, or be another cluster's.
    found = entry_of(opened.entry()).version
    if found is None or found.hash != version.hash:
        raise NotFound(f"version {version.number} of {path!r} is not the one that was opened")
    return opened


def _resume(project: Project, opened: PerProcess[_native.Reader], position: int) -> Reader:
    reader = Reader(project, opened.get())
    reader.seek(position)
    return reader
