"""Text and compression over a `Writer`. Each passes on how it ended, so that the writer's rules hold through it."""

from __future__ import annotations

import contextlib
import io
from collections.abc import Callable
from typing import IO, TYPE_CHECKING

from ._writer import Writer, give_up

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer


class _LeftOpen(io.RawIOBase):
    """What a compressor writes to. Some close their file and some do not, and none may decide whether it is saved."""

    def __init__(self, writer: Writer) -> None:
        self._writer = writer

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._writer.tell()

    def write(self, data: ReadableBuffer) -> int:
        return self._writer.write(data)


class Compressed(io.BufferedIOBase):
    mode = "wb"

    def __init__(self, compress: Callable[..., IO[bytes]], writer: Writer) -> None:
        self._writer, self._start = writer, writer.tell()
        self._compressor = compress(_LeftOpen(writer), mode="w")

    def seekable(self) -> bool:
        """Text gets a byte order mark only in a file that says so."""
        return self._start > 0 or self._compressor.seekable()

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._start + self._compressor.tell()

    def write(self, data: ReadableBuffer) -> int:
        return self._compressor.write(data)

    def commit(self) -> None:
        self._compressor.close()
        self._writer.commit()

    def discard(self) -> None:
        # Otherwise it would write its last bytes when it is collected, and complain.
        with contextlib.ExitStack() as finally_, contextlib.suppress(ValueError, OSError):
            finally_.callback(self._writer.discard)
            self._compressor.close()

    @property
    def closed(self) -> bool:
        return self._writer.closed

    def close(self) -> None:
        if not self.closed:
            with contextlib.closing(self._writer):
                self._compressor.close()

    def __exit__(self, kind: object, cause: BaseException | None, *_: object) -> None:
        self.close() if cause is None else give_up(self, cause)

    def __del__(self) -> None:
        """Leaves it to the writer. The base class would close that."""

    def _dealloc_warn(self, wrapper: object) -> None:
        self._writer._dealloc_warn(wrapper)


class Text(io.TextIOWrapper):
    """It must hold no text back, since its writer may be committed first."""

    def __exit__(self, kind: object, cause: BaseException | None, *_: object) -> None:
        buffer: object = self.buffer
        if cause is not None and isinstance(buffer, Writer | Compressed):
            give_up(buffer, cause)
        self.close()
