"""`keel://project/path` for fsspec, and so for pandas, xarray, zarr, pyarrow, h5py and DuckDB."""

import contextlib
import errno
import io
import os
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Mapping
from datetime import datetime
from glob import has_magic
from pathlib import PurePosixPath
from typing import IO, Any, TypeVar

from fsspec.asyn import AsyncFileSystem, _run_coros_in_chunks, get_loop, sync
from fsspec.callbacks import DEFAULT_CALLBACK, Callback

from . import _native, _transfers
from ._awaiting import finish
from ._errors import Conflict, CrossesRings, Invalid, NotFound, ReadOnly
from ._project import Keel
from ._reader import Reader
from ._values import Entry, entry_of
from ._writer import PIECE_BYTES, Writer, labels_of

T = TypeVar("T")
Info = dict[str, Any]

ALWAYS = (None, False)

# fsspec makes a file system for each thread and each way of calling. Those with the same options share connections,
# a cache and their one fresh round.
_keels: dict[frozenset[tuple[str, object]], Keel] = {}


class KeelFileSystem(AsyncFileSystem):  # type: ignore[misc]
    """Its options are those of `keel.Keel`. Each listing is read anew, and no outage is taken for a missing file.

    As in S3, a folder exists while it has files, so `mkdir` does nothing.
    """

    protocol = "keel"

    def __init__(
        self,
        asynchronous: bool = False,
        batch_size: int | None = None,
        loop: object = None,
        use_listings_cache: object = None,
        listings_expiry_time: object = None,
        **options: Any,
    ) -> None:
        super().__init__(asynchronous=asynchronous, batch_size=batch_size)
        self.keel = _keels.setdefault(frozenset(options.items()), Keel(**options))

    @property
    def loop(self) -> Any:
        """fsspec's own event loop, which it starts anew after a fork."""
        return get_loop()

    async def _info(self, path: str, version: int | None = None, **_: object) -> Info:
        name, inside = self._split(path)
        if not name:
            return _folder("")
        project = self.keel._named(name)
        if version is not None:
            return _info_of(name, entry_of((await finish(project.open(inside, version))).entry()))
        return _info_of(name, entry_of(await finish(project.stat(inside))))

    async def _isfile(self, path: str) -> bool:
        return await self._type(path) == "file"

    def isfile(self, path: str) -> bool:
        """pyarrow asks before each open, one file at a time, and the way through fsspec's loop takes most of that."""
        name, inside = self._split(path)
        try:
            return bool(name) and entry_of(self.keel._named(name).stat(inside).wait()).kind == "file"
        except NotFound:
            return False

    async def _isdir(self, path: str) -> bool:
        return await self._type(path) == "directory"

    def modified(self, path: str) -> datetime:
        """When the latest version was saved."""
        saved: datetime | None = self.info(path).get("mtime")
        if saved is None:
            raise IsADirectoryError(f"{path!r} is a folder, and has no time")
        return saved

    async def _ls(self, path: str, detail: bool = True, **_: object) -> list[Info] | list[str]:
        infos = await self._inside(path, is_recursive=False)
        if infos is None:
            infos = [await self._info(path)]
        return infos if detail else [info["name"] for info in infos]

    async def _walk(self, path: str, *args: Any, **kwargs: Any) -> AsyncIterator[Any]:
        async for folder in super()._walk(path, *args, **{"on_error": _raise_unless_missing} | kwargs):
            yield folder

    async def _find(
        self, path: str, maxdepth: int | None = None, withdirs: bool = False, detail: bool = False, **_: object
    ) -> dict[str, Info] | list[str]:
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        top, found, depth = self._strip_protocol(path), dict[str, Info](), 0
        is_whole, folders = maxdepth is None and top != "", [top]
        while folders and depth != maxdepth:
            listings = await self._together(self._inside(folder, is_whole) for folder in folders)
            level = [info for listing in listings for info in listing or []]
            found.update((info["name"], info) for info in level)
            folders, depth = [info["name"] for info in level if info["type"] == "directory" and not is_whole], depth + 1
        if not found and await self._exists(top):
            found[top] = await self._info(top)
        for name in list(found) if withdirs else []:
            while name != top and (name := name.rpartition("/")[0]) and name not in found:
                found[name] = _folder(name)
        names = sorted(name for name, info in found.items() if withdirs or info["type"] != "directory")
        return {name: found[name] for name in names} if detail else names

    async def _du(self, path: str, total: bool = True, **kwargs: Any) -> int | dict[str, int]:
        found: Any = await self._find(path, detail=True, **kwargs)
        sizes: dict[str, int] = {name: info["size"] for name, info in found.items()}
        return sum(sizes.values()) if total else sizes

    async def _cat_file(
        self, path: str, start: int | None = None, end: int | None = None, version: int | None = None, **_: object
    ) -> bytes:
        project, inside = self._locate(path)
        kind, data = await finish(project.read(inside, version, start, end))
        _refuse_link(path, kind)
        return data

    async def _get_file(
        self, rpath: str, lpath: Any, callback: Callback = DEFAULT_CALLBACK, version: int | None = None, **_: object
    ) -> None:
        reader = await self._open_unless_folder(rpath, version)
        if reader is None:
            return os.makedirs(lpath, exist_ok=True)
        _refuse_link(rpath, entry_of(reader.entry()).kind)
        await _transfers.download(reader, lpath, callback)

    async def _pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **kwargs: Any) -> None:
        writer, labels = await self._create(path, mode, **kwargs)
        view = memoryview(value).cast("B")
        for start in range(0, len(view), PIECE_BYTES):
            await finish(writer.write(view[start : start + PIECE_BYTES]))
        await finish(writer.commit(labels, None))

    async def _put_file(
        self, lpath: str, rpath: str, mode: str = "overwrite", callback: Callback = DEFAULT_CALLBACK, **kwargs: Any
    ) -> None:
        await _transfers.upload(lpath, *await self._create(rpath, mode, **kwargs), callback)

    async def _copy(
        self, path1: Any, path2: Any, recursive: bool = False, on_error: str | None = None, *args: Any, **kwargs: Any
    ) -> None:
        # For a folder, fsspec's default passes over every NotFound, even that of the destination's project.
        await super()._copy(path1, path2, recursive, on_error or "raise", *args, **kwargs)

    async def _cp_file(
        self, path1: str, path2: str, in_the_clear: bool = False, plan: list[tuple[str, str]] | None = None, **_: object
    ) -> None:
        """With `plan`, it only adds the pair to that. So `mv` follows fsspec's rules for where each file goes."""
        if plan is not None:
            if (await self._info(path1))["type"] != "directory":
                plan.append((path1, path2))
        elif reader := await self._open_unless_folder(path1, None):
            await self._save_copy(reader, path2, in_the_clear)

    async def _mv_file(self, path1: str, path2: str, in_the_clear: bool = False) -> None:
        (source, old), (name, new) = self._locate(path1), self._split(path2)
        if "@" in self._split(path1)[0]:
            raise ReadOnly(f"{path1!r} is in a snapshot or an earlier time, so it can be copied, and not moved")
        if self._split(path1)[0] == name:
            with contextlib.suppress(CrossesRings):
                if old != new:
                    await finish(source.rename(old, new, ALWAYS))
                return
        reader = await finish(source.open(old, None))
        await self._save_copy(reader, path2, in_the_clear)
        if copied := entry_of(reader.entry()).version:
            await finish(source.remove(old, (copied.number, False)))

    def mv(self, path1: Any, path2: Any, recursive: bool = False, in_the_clear: bool = False, **kwargs: Any) -> None:
        """Moves each file in one step, unless it goes to another project or ring. A save meanwhile is never lost."""
        is_folder = isinstance(path1, str) and self.isdir(path1)
        if is_folder and not recursive:
            raise IsADirectoryError(f"{path1!r} is a folder; pass recursive=True")
        if is_folder and f"{self._strip_protocol(path2)}/".startswith(f"{self._strip_protocol(path1)}/"):
            raise Invalid(f"cannot move {path1!r} into itself")
        plan: list[tuple[str, str]] = []
        self.copy(path1, path2, recursive=recursive, on_error="raise", plan=plan, **kwargs)
        paths = [path for pair in plan for path in set(map(self._split, pair))]
        if len(paths) != len(set(paths)):
            raise Invalid("two of these moves name the same path, so nothing was moved")
        sync(self.loop, self._together, [self._mv_file(*pair, in_the_clear) for pair in plan])
        if is_folder:
            sync(self.loop, self._remove_below, path1, lambda entry: entry.kind == "folder")

    async def _rm_file(self, path: str, if_version: int | None = None, **_: object) -> None:
        project, inside = self._locate(path)
        await finish(project.remove(inside, (if_version, False)))

    async def _rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None, **kwargs: Any) -> None:
        async def remove(path: str) -> None:
            if not recursive or not await self._isdir(path):
                try:
                    await self._rm_file(path, **kwargs)
                except NotFound:
                    if await self._isdir(path):
                        raise IsADirectoryError(f"{path!r} is a folder; pass recursive=True") from None
                    raise
            elif maxdepth is None:
                await self._remove_below(path, lambda _: True)
            else:
                await self._together(map(self._rm_file, await self._find(path, maxdepth)))

        paths = set[str]()
        for pattern in map(self._strip_protocol, path if isinstance(path, list | tuple | set) else [path]):
            is_pattern = has_magic(pattern) and not await self._exists(pattern)
            paths.update(await self._glob(pattern, withdirs=recursive) or [pattern] if is_pattern else [pattern])
        # What is in a folder goes with that folder.
        tops = (path for path in paths if not recursive or paths.isdisjoint(map(str, PurePosixPath(path).parents)))
        await self._together(map(remove, tops))

    def rmdir(self, path: str) -> None:
        if self.ls(path):
            raise OSError(errno.ENOTEMPTY, "it is not an empty folder", path)
        sync(self.loop, self._remove_below, path, lambda entry: entry.kind == "folder")

    def open(self, path: str, mode: str = "rb", *args: Any, **kwargs: Any) -> IO[Any]:
        """A reader takes `version`. A writer takes `if_version`, `metadata` and `content_type`."""
        if "b" in mode or kwargs.get("compression"):
            file: IO[Any] = super().open(path, mode, *args, **kwargs)
            return file
        text = {name: kwargs.pop(name) for name in ("encoding", "errors", "newline") if name in kwargs}
        return _Text(self.open(path, mode.replace("t", "") + "b", *args, **kwargs), write_through=True, **text)

    def _open(
        self,
        path: str,
        mode: str = "rb",
        autocommit: bool = True,
        version: int | None = None,
        if_version: int | None = None,
        metadata: Mapping[str, str] | None = None,
        content_type: str | None = None,
        **_: object,
    ) -> Reader | Writer:
        if mode not in ("rb", "wb", "xb", "ab"):
            raise ValueError(f"cannot open {path!r} with {mode!r}: a file is read (r), written (w, x) or added to (a)")
        name, inside = self._split(path)
        project, old = self.keel.project(name), None
        if mode == "xb" and self.exists(path):
            raise Conflict(f"{path!r} exists")
        if mode == "rb" or mode == "ab" and self.exists(path):
            old = project.open(inside, version=version)
            _refuse_link(path, old.entry.kind)
            if mode == "rb":
                return old
            # Of two appends at once, one is a conflict, and neither is lost unseen.
            if_version = old.version if if_version is None else if_version
        if_absent = mode != "wb" and old is None
        writer = project.create(
            inside, if_version=if_version, if_absent=if_absent, metadata=metadata, content_type=content_type
        )
        writer.autocommit = False
        if old is not None:
            writer._continue(old)
        writer.autocommit = autocommit
        return writer

    def _split(self, path: str) -> tuple[str, str]:
        name, _, inside = self._strip_protocol(path).lstrip("/").partition("/")
        return name, inside

    def _locate(self, path: str) -> tuple[_native.Project, str]:
        name, inside = self._split(path)
        if not inside:
            raise IsADirectoryError(f"{path!r} names no file; an address looks like keel://project/path")
        return self.keel._named(name), inside

    async def _type(self, path: str) -> object:
        try:
            return (await self._info(path))["type"]
        except NotFound:
            return None

    async def _entries(self, path: str, is_recursive: bool) -> list[Entry]:
        name, inside = self._split(path)
        listing, entries, goes_on = await finish(self.keel._named(name).list(inside, is_recursive)), list[Entry](), True
        while goes_on:
            page, goes_on = await finish(listing.page())
            entries += map(entry_of, page)
        return entries

    async def _inside(self, path: str, is_recursive: bool) -> list[Info] | None:
        """`None` if there is no such folder."""
        name, _ = self._split(path)
        if not name:
            return [_folder(name) for name in await finish(self.keel._native.get().projects())]
        try:
            return [_info_of(name, entry) for entry in await self._entries(path, is_recursive)]
        except NotFound:
            return None

    async def _open_unless_folder(self, path: str, version: int | None) -> _native.Reader | None:
        try:
            project, inside = self._locate(path)
            return await finish(project.open(inside, version))
        except (NotFound, IsADirectoryError):
            if await self._isdir(path):
                return None
            raise

    async def _save_copy(self, reader: _native.Reader, path: str, in_the_clear: bool) -> None:
        target, new = self._locate(path)
        await finish(target.copy(reader, new, ALWAYS, bool(in_the_clear)))

    async def _create(
        self,
        path: str,
        mode: str,
        if_version: int | None = None,
        metadata: Mapping[str, str] | None = None,
        content_type: str | None = None,
        **_: object,
    ) -> tuple[_native.Writer, dict[str, bytes]]:
        if mode not in ("overwrite", "create"):
            raise ValueError(f'mode is "overwrite" or "create", and not {mode!r}')
        project, inside = self._locate(path)
        return await finish(project.create(inside, (if_version, mode == "create"))), labels_of(metadata, content_type)

    async def _remove_below(self, path: str, is_picked: Callable[[Entry], bool]) -> None:
        """Deletes the versions that a listing shows, the folder's own marker among them. A later save is a conflict."""
        name, inside = self._split(path)
        if not name:
            raise Invalid("name a project to delete from")
        project = self.keel._named(name)
        try:
            top = entry_of(await finish(project.stat(inside and f"{inside}/")))
            entries = filter(is_picked, [top, *await self._entries(path, is_recursive=True)])
        except NotFound:
            return
        await self._together(
            finish(project.remove(it.path, (it.version.number, False))) for it in entries if it.version
        )

    async def _together(self, calls: Iterable[Coroutine[Any, Any, T]]) -> list[T]:
        results: list[T] = await _run_coros_in_chunks(list(calls), batch_size=self.batch_size, nofiles=True)
        return results


class _Text(io.TextIOWrapper):
    """It must hold no text back, since its writer may be committed first."""

    def __del__(self) -> None:
        """Leaves it to the writer. The base class would close that after a crash too, and would hide a failure."""

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind is not None and isinstance(self.buffer, Writer):
            self.buffer.discard()
        self.close()


def _folder(name: str) -> Info:
    return {"name": name, "type": "directory", "size": 0}


def _info_of(project: str, entry: Entry) -> Info:
    name, version = f"{project}/{entry.path}", entry.version
    if entry.kind == "folder" or version is None:
        return _folder(name.removesuffix("/"))
    return {
        "name": name,
        "type": entry.kind,
        "size": entry.size,
        "mtime": version.time,
        "version": version.number,
        "hash": version.hash,
        "metadata": version.metadata,
    }


def _refuse_link(path: str, kind: str) -> None:
    if kind == "link":
        raise Invalid(f"{path!r} is a link, and Keel follows no links; `keel cp -r` downloads it as one")


def _raise_unless_missing(error: OSError) -> None:
    if not isinstance(error, NotFound):
        raise error
