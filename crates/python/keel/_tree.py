"""Answers walks and patterns from one listing, so that each shows one moment."""

import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from fsspec.utils import glob_translate

from ._errors import Invalid, NotFound

Info = dict[str, Any]


def depth_of(name: str) -> int:
    return name.count("/") + bool(name)


def matches_and_below(tree: dict[str, Info], pattern: str, maxdepth: float) -> dict[str, Info]:
    """`maxdepth` limits what `**` stands for, and how far a matching folder is entered. The names must be sorted."""
    regex, levels = re.compile(glob_translate(pattern)), dict[str, float]()
    deepest = pattern.partition("**")[0].count("/") + maxdepth if "**" in pattern else math.inf
    for name, info in tree.items():
        slash = "/" if pattern.endswith(("/**", "/")) and info["type"] == "directory" else ""
        is_match = depth_of(name) <= deepest and regex.match(name + slash)
        levels[name] = 0 if is_match else levels.get(name.rpartition("/")[0], math.inf) + 1
    return {name: info for name, info in tree.items() if levels[name] < maxdepth}


def require_no_link_passed(infos: list[Info], pattern: str) -> None:
    """Fails if the pattern could match something behind a link that leads to no file, and so may lead to a folder."""
    links = [info for info in infos if info.get("islink") and info["read_as"][0] == info["name"]]
    if not links:
        return
    whole = re.compile(glob_translate(pattern))
    folders = [re.compile(glob_translate(pattern[: slash.start()])) for slash in re.finditer("/", pattern)]
    for link in links:
        if not whole.match(link["name"]) and any(folder.match(link["name"]) for folder in folders):
            leads = f"to the folder {link['linked_folder']!r}" if "linked_folder" in link else "that cannot be followed"
            raise Invalid(
                f"{pattern!r} goes through {link['name']!r}, which is a link {leads}; name the folders themselves"
            )


def walk(
    tree: dict[str, Info],
    top: str,
    maxdepth: int | None,
    topdown: bool,
    on_error: str | Callable[[OSError], object],
    detail: bool,
) -> Iterator[Any]:
    """As fsspec's, so the caller may take names out of a list of folders to skip them."""
    inside = defaultdict[tuple[str, bool], dict[str, Info]](dict)
    for name, info in tree.items():
        folder, _, part = name.rpartition("/")
        inside[folder, info["type"] == "directory"][part] = info

    def visit(folder: str, depth: int) -> Iterator[Any]:
        folders, files = (inside[folder, kind] if detail else list(inside[folder, kind]) for kind in (True, False))
        if topdown:
            yield folder, folders, files
        # A file may have a folder's name too.
        hidden = [part for part in files if any((f"{folder}/{part}", kind) in inside for kind in (True, False))]
        for part in [*folders, *hidden] if depth != maxdepth else []:
            yield from visit(f"{folder}/{part}" if folder else part, depth + 1)
        if not topdown:
            yield folder, folders, files

    if top and top not in tree:
        missing = NotFound(f"there is no folder {top!r}")
        if on_error == "raise":
            raise missing
        if callable(on_error):
            on_error(missing)
        return
    if top and tree[top]["type"] != "directory":
        inside[top, False][""] = tree[top]
    yield from visit(top, 1)
