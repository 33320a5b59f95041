"""Builds the wheel for pip. maturin packs a library or a program but not both, so this builds the command first."""

import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

import maturin

# What is here goes into the environment beside the package. pyproject.toml names it too.
DATA = Path("target/wheel-data")


def build_wheel(wheel_directory: str, config_settings: Any = None, metadata_directory: str | None = None) -> str:
    if shutil.which("cargo") is None:
        raise SystemExit("building Keel needs Rust: install it from https://rustup.rs, or install a built wheel")
    build = "cargo build --locked --release --package keel-cli --message-format json-render-diagnostics"
    output = subprocess.run(build.split(), check=True, stdout=subprocess.PIPE, text=True).stdout
    [command] = filter(None, (json.loads(line).get("executable") for line in output.splitlines()))
    shutil.rmtree(DATA, ignore_errors=True)
    (DATA / "scripts").mkdir(parents=True)
    subprocess.run(["strip", "-o", DATA / "scripts/keel", command], check=True)
    return str(maturin.build_wheel(wheel_directory, config_settings, metadata_directory))
