#!/bin/sh
# Installs a wheel, given by its absolute path or by a git URL, in a new environment. Then saves and reads a file.
set -eu
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
cd "$folder"
unset PYTHONPATH
python3 -m venv environment
environment/bin/pip install --quiet "$1"
environment/bin/keel demo -- environment/bin/python - <<'END'
import pathlib, subprocess
import fsspec

with fsspec.open("keel://demo/installed.txt", "w") as file:
    file.write("saved")
assert subprocess.check_output(["keel", "cat", "keel://demo/installed.txt"]) == b"saved"

import keel

assert keel.Keel().project("demo").read("installed.txt") == b"saved"
assert all(pathlib.Path(keel.__file__).with_name(name).exists() for name in ["py.typed", "_native.pyi"])
print("keel", keel.__version__, "is installed, and has saved and read a file")
END
