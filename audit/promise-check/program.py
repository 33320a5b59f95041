"""A user's Python program, for the cases of weather.py. `program.py TASK ARGUMENT...` prints the result as JSON."""

import hashlib
import json
import multiprocessing
import sys

import keel
from keel.filesystem import KeelFileSystem

files = KeelFileSystem(timeout=60, cache_bytes=0)


def write(path: str, mode: str, text: str) -> str:
    with files.open(path, mode) as file:
        file.write(text.encode())
    return "saved"


def digest(path: str) -> str:
    return hashlib.sha256(files.cat_file(path)).hexdigest()


def copy(source: str, destination: str) -> str:
    files.cp_file(source, destination)
    return "saved"


def fork(path: str, how: str) -> list[str]:
    """The file is replaced while it is open. A child and then its parent each read on to the end."""
    file, context = files.open(path), multiprocessing.get_context("fork")
    start, results = file.read(1000), context.Queue()
    files.pipe_file(path, b"replaced" * 1000)

    def finish() -> None:
        results.put(hashlib.sha256(start + (files.open(path) if how == "anew" else file).read()).hexdigest())

    child = context.Process(target=finish)
    child.start()
    child.join()
    finish()
    return [results.get(timeout=5), results.get(timeout=5)]


def look(call: str, path: str) -> object:
    found = getattr(KeelFileSystem(timeout=2), call)(path)
    return bool(list(found) if call == "walk" else found)


if __name__ == "__main__":
    try:
        print(json.dumps(globals()[sys.argv[1]](*sys.argv[2:])))
    except keel.Error as error:
        print(json.dumps(type(error).__name__))
        print(error, file=sys.stderr)
