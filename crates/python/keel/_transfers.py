"""Copies one file between this machine's disk and Keel, for fsspec's `get` and `put`."""

import asyncio
import contextlib
import os
import secrets
import stat
import tempfile
import unicodedata
from collections.abc import Iterator
from pathlib import Path
from typing import IO

from fsspec.callbacks import Callback

from . import _native
from ._awaiting import finish
from ._errors import Invalid, Local
from ._values import entry_of
from ._writer import PIECE_BYTES


async def upload(path: str, writer: _native.Writer, labels: dict[str, bytes], progress: Callback) -> _native.Call[int]:
    """Sends a local file. Returns the call that saves it, with its permissions and its time."""
    with open(path, "rb") as file:
        before = os.fstat(file.fileno())
        progress.set_size(before.st_size)
        while piece := await asyncio.to_thread(file.read, 4 * PIECE_BYTES):
            await finish(writer.write(piece))
            progress.relative_update(len(piece))
        after = os.fstat(file.fileno())
    is_regular = stat.S_ISREG(before.st_mode)
    if is_regular and (before.st_size, before.st_mtime_ns) != (after.st_size, after.st_mtime_ns):
        raise Local(f"{path!r} changed while it was being read, so it was not saved; try again")
    return writer.commit(labels, (before.st_mode, before.st_mtime_ns) if is_regular else None)


async def download(reader: _native.Reader, to: str | os.PathLike[str] | IO[bytes], progress: Callback) -> None:
    entry = entry_of(reader.entry())
    progress.set_size(entry.size)
    opened = _replacing(os.fspath(to), entry.mode) if isinstance(to, str | os.PathLike) else contextlib.nullcontext(to)
    with opened as file:
        for offset in range(0, entry.size, PIECE_BYTES):
            piece = await finish(reader.read_at(offset, PIECE_BYTES))
            await asyncio.to_thread(file.write, piece)
            progress.relative_update(len(piece))
        # Otherwise a power cut could leave the name with neither the old bytes nor the new.
        if file is not to and stat.S_ISREG(os.fstat(file.fileno()).st_mode):
            file.flush()
            await asyncio.to_thread(os.fsync, file.fileno())


def require_room_for(targets: list[tuple[str, bool]]) -> None:
    """Refuses a download in which two names would be one on the disk. Each comes with whether it is a folder's."""
    seen = dict[str, tuple[str, bool]]()
    for path, is_folder in targets:
        loosely = "/".join(part.rstrip(". ") for part in unicodedata.normalize("NFD", path).casefold().split("/"))
        other, other_is_folder = seen.setdefault(loosely, (path, is_folder))
        if other == path and is_folder != other_is_folder:
            raise Invalid(f"nothing was fetched, since {path!r} would be both a file and a folder")
        if other != path and not (is_folder and other_is_folder) and _are_one_name(path, other):
            raise Local(f"nothing was fetched, since this disk takes {path!r} and {other!r} for one name")


def _are_one_name(path: str, other: str) -> bool:
    """Asks the disk, in a folder that it then removes."""
    common = Path(os.path.commonpath([path, other]))
    with tempfile.TemporaryDirectory(".part", ".keel-", next(filter(Path.is_dir, [common, *common.parents]))) as trial:
        Path(trial, os.path.relpath(path, common)).mkdir(parents=True)
        return Path(trial, os.path.relpath(other, common)).exists()


def require_inside(top: str, path: str, source: str) -> None:
    """Refuses a download that would leave the folder `top`. A project's writers choose all of `path` below that."""
    place = top.rstrip("/")
    for part in path.removeprefix(place).split("/")[1:]:
        place += f"/{part}"
        if part in ("", ".", ".."):
            raise Invalid(f"nothing was fetched, since {source!r} is not safe as a local path; `get_file` fetches it")
        # A link in a file's own place is replaced, unless it leads to what would be written through.
        if os.path.islink(place) and (place != path or os.path.exists(place) and not os.path.isfile(place)):
            raise Local(f"nothing was fetched, since {source!r} would be written through the link {place!r}")


@contextlib.contextmanager
def _replacing(path: str, mode: int | None) -> Iterator[IO[bytes]]:
    """A file that appears only once it is whole. As with `cp`, one that is replaced keeps its permissions."""
    if os.path.exists(path) and not os.path.isfile(path):
        with open(path, "wb") as device:
            yield device
        return
    folder = os.path.dirname(path) or "."
    os.makedirs(folder, exist_ok=True)
    draft = os.path.join(folder, f".keel-{secrets.token_hex(8)}.part")
    old_mode = os.stat(path).st_mode & 0o777 if os.path.isfile(path) else None
    try:
        with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, old_mode or mode or 0o666), "wb") as file:
            yield file
        if old_mode is not None:
            os.chmod(draft, old_mode)
        os.replace(draft, path)
    finally:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(draft)
