"""Text and compression over a `Writer`. Each passes on how it ended, so that the writer's rules hold through it."""

from __future__ import annotations

import contextlib
import io
from collections.abc import Callable
from typing import IO, TYPE_CHECKING, Any

from fsspec.compression import compr
from fsspec.core import get_compression

from ._writer import Sequential, Writer, give_up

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


class Compressed(Sequential):
    def __init__(self, compress: Callable[..., IO[bytes]], writer: Writer) -> None:
        self._writer, self._position = writer, writer.tell()
        self._compressor = compress(_LeftOpen(writer), mode="w")

    def tell(self) -> int:
        return self._position

    def write(self, data: ReadableBuffer) -> int:
        self._writer._handover.note_write()
        self._compressor.write(data)
        self._position += (count := memoryview(data).nbytes)
        return count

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

    @property
    def close(self) -> Callable[[], None]:
        self._note_request()
        return self._close

    def _note_request(self) -> None:
        self._writer._note_request()

    def _forget_requests(self) -> None:
        self._writer._forget_requests()

    def _close(self) -> None:
        if not self.closed:
            with contextlib.closing(self._writer):
                self._compressor.close()

    def __exit__(self, kind: object, cause: BaseException | None, *_: object) -> None:
        self._forget_requests()
        self.close() if cause is None else give_up(self, cause)

    def __del__(self) -> None:
        """Leaves it to the writer. The base class would close that."""

    def _dealloc_warn(self, wrapper: object) -> None:
        self._writer._dealloc_warn(wrapper)


class Text(io.TextIOWrapper):
    """It must hold no text back, since its writer may be committed first."""

    buffer: Any

    @property
    def close(self) -> Callable[[], None]:
        self.buffer._note_request()
        return super().close

    def __exit__(self, kind: object, cause: BaseException | None, *_: object) -> None:
        self.buffer._forget_requests()
        if cause is not None:
            give_up(self.buffer, cause)
        self.close()


def layered(
    fs: Any,
    begin: Callable[..., Any],
    defer: Callable[[Writer | Compressed, Writer], object],
    path: str,
    mode: str,
    compression: str | None,
    options: dict[str, Any],
) -> Any:
    """What `fs.open` returns. `begin` opens the bytes, and `defer` makes an entry of the transaction."""
    names = [] if "b" in mode else ["encoding", "errors", "newline"]
    text = {name: options.pop(name) for name in names if name in options}
    compression = get_compression(fs._strip_protocol(path), compression)
    autocommit = options.pop("autocommit", not fs._intrans)
    file = begin(path, mode if "b" in mode else mode.replace("t", "") + "b", autocommit, **options)
    if not isinstance(writer := file, Writer):
        file = compr[compression](file, mode="r") if compression else file
        return file if "b" in mode else io.TextIOWrapper(file, **text)
    try:
        binary: Any = Compressed(compr[compression], writer) if compression else writer
        file = binary if "b" in mode else Text(binary, write_through=True, **text)
    except BaseException:
        writer.discard()
        raise
    if not autocommit:
        fs.transaction.files.append(defer(binary, writer))
    return file
