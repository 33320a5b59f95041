#!/usr/bin/env python3
"""Checks a citation, and a folder against it, with none of Keel's code. See docs/reference/certificate.md.

    python3 spec/verify_citation.py FILE CLUSTER_ID [FOLDER]

It prints what the file proves, as JSON, or exits with 1 and the reason. For a format that it does not know, it exits
with 2. Plain Python hashes slowly, so for a large folder run `keel certificate check`.
"""

import json
import os
import sys
from collections.abc import Iterator
from pathlib import Path

from primitives import blake3
from verify_certificate import (
    H,
    Invalid,
    OtherFormat,
    check_project,
    confirmed,
    decode,
    describe_project,
    get,
    little,
    read_body,
    require,
)

SNAPSHOTS = 14


def files_in(folder: Path, own: Path) -> Iterator[tuple[Path, bool, bytes]]:
    """Every file and link below the folder but the citation itself, with whether it is a link, and its hash."""
    for path in folder.iterdir():
        if path.is_symlink():
            yield path, True, blake3(os.readlink(bytes(path)))
        elif path.is_dir():
            yield from files_in(path, own)
        elif own.is_symlink() or path.resolve() != own.resolve():
            require(path.is_file(), f"no snapshot can have {path}")
            yield path, False, blake3(path.read_bytes())


def id_of(folder: Path, own: Path) -> bytes:
    files = sorted((bytes(path.relative_to(folder)), is_link, it) for path, is_link, it in files_in(folder, own))
    encoded = b"".join(little(len(name), 4) + name + bytes([is_link]) + it for name, is_link, it in files)
    return bytes(H("keel/data-set/1", little(len(files), 4) + encoded))


def check_citation(file: Path, cluster: bytes, folder: Path | None = None) -> dict[str, object]:
    citation = decode("Citation", read_body(file.read_text(), "citation", ("1", "2", "3")))
    project = check_project(citation, cluster)
    if citation.request:
        attested = confirmed(citation, (project.id, b""), "Cited")
        is_about_it = (attested.snapshot, attested.folder) == (citation.snapshot, citation.folder)
        found = attested.cited.raw if is_about_it else None
    else:
        found = get(citation.answer, (project.id, b""), SNAPSHOTS, b"\3" + citation.snapshot + b"\0" + citation.folder)
    require(found and b"\0" not in citation.snapshot, "the state has no such citation")
    cited = decode("Cited", found)
    digest = H("keel/blinded-id/1", citation.salt + citation.id) if citation.salt else citation.id
    require(cited.digest == digest and bool(citation.salt) == is_private(project.id), "the ring recorded another id")
    if folder:
        require(id_of(folder, file) == citation.id, f"it is not of {folder}")
    return {
        **describe_project(project, citation.project, cited.taken),
        "snapshot": citation.snapshot.decode(),
        "folder": citation.folder.decode(),
        "id": citation.id.hex(),
        "files": cited.files,
        "taken_us": cited.taken,
        "author": cited.author.hex(),
        "time_us": cited.time,
    }


def is_private(project: int) -> bool:
    return bool(project >> 95 & 1)


def main(arguments: list[str]) -> None:
    match arguments:
        case [file, cluster, *folder] if not folder[1:]:
            try:
                print(json.dumps(check_citation(Path(file), bytes.fromhex(cluster), *map(Path, folder))))
            except OtherFormat as why:
                print(f"cannot check {file}: {why}", file=sys.stderr)
                sys.exit(2)
            except (Invalid, OSError, ValueError) as why:
                sys.exit(f"{file} proves nothing: {why}")
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main(sys.argv[1:])
