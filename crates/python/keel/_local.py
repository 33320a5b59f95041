"""What a local path stands for in `put`."""

import glob
import math
import os
import warnings
from collections.abc import Iterator

from fsspec.implementations.local import LocalFileSystem

from ._errors import Invalid
from ._process import native
from ._tree import Info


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
    names = (name for top in tops for name in _with_all_below(top, levels))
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
    if native.get().is_secret(path):
        warnings.warn(f"{path!r} was left out, since it holds a secret key of Keel's", RuntimeWarning, stacklevel=2)
        return True
    return os.path.basename(path).startswith(".keel-kept-")
