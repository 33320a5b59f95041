"""What a local path stands for in `put` and `get`."""

import glob
import math
import os
import re
import warnings
from collections.abc import Iterator
from pathlib import Path

from fsspec.implementations.local import LocalFileSystem

from ._awaiting import finish
from ._errors import Invalid
from ._process import native
from ._project import Keel
from ._tree import Info


def target(path: str | os.PathLike[str]) -> str:
    """Expands `~`, as fsspec does. Like the command, it refuses anything else that was meant for a shell to expand."""
    expanded = os.path.expanduser(path)
    first = expanded.partition("/")[0]
    if first in ("$HOME", "${HOME}") or first.startswith(("~", "$")) and not os.path.lexists(first):
        raise Invalid(f"no shell has expanded {first!r}. Write the full path, or put ./ before it if that is its name")
    return expanded


def expand(path: str, recursive: bool, maxdepth: int | None) -> dict[str, Info]:
    """The files and folders that an absolute path or a pattern names. A name that exists is no pattern."""
    tops = [path]
    if not os.path.lexists(path):
        folder = os.path.dirname(path)
        while not os.path.isdir(folder):
            folder = os.path.dirname(folder)
        matches = LocalFileSystem().glob(glob.escape(folder) + path.removeprefix(folder), maxdepth)
        if not matches:
            raise FileNotFoundError(f"there is no local file or folder like {path!r}")
        tops = [match for match in matches if not _is_left_out(match)]
        maxdepth = maxdepth and maxdepth - 1
    levels = (math.inf if maxdepth is None else maxdepth) if recursive else 0
    names = [name for top in tops for name in _with_all_below(top, levels)]
    for name in names:
        if name != path and not os.path.isfile(name) and not os.path.isdir(name) and os.path.exists(name):
            raise Invalid(f"nothing was saved, since {name!r} is a pipe, a socket or a device")
    return {name: {"name": name, "type": "directory" if os.path.isdir(name) else "file"} for name in names}


def _with_all_below(path: str, levels: float) -> Iterator[str]:
    yield path
    for name in os.listdir(path) if levels > 0 and os.path.isdir(path) else []:
        below = os.path.join(path, name)
        if levels > 1 and os.path.islink(below) and os.path.isdir(below):
            raise Invalid(f"nothing was saved, since {below!r} is a link to a folder; `keel cp -r` saves it as a link")
        if not _is_left_out(below):
            yield from _with_all_below(below, levels - 1)


def _is_left_out(path: str) -> bool:
    is_keels_own = re.fullmatch(r"\.keel-(kept-.*|.*\.part)", os.path.basename(path))
    return bool(is_keels_own) or _warn_if(native.get().is_secret(path), path)


async def is_a_key(path: str, keel: Keel) -> bool:
    """A bare key under another name looks like any hash, so only the cluster can tell."""
    if not os.path.isfile(path) or not 64 <= os.path.getsize(path) <= 100:
        return False
    return _warn_if(await finish(keel._native.get().is_secret(Path(path).read_bytes())), path)


def _warn_if(is_secret: bool, path: str) -> bool:
    if is_secret:
        warnings.warn(f"{path!r} was left out, since it holds a secret key of Keel's", RuntimeWarning, stacklevel=2)
    return is_secret
