# XC11: a project's writer could overwrite a reader's files through `fs.get`

**State:** fixed

## How it showed

A model, testing the Python package, found it. It is [PY7](PY7.md), seen with fsspec 2025.10.

## Cause

As PY7.

## Fix

As PY7.

## Cost

As PY7.

## Tests

`test_a_download_stays_in_its_folder` in `python/tests/test_rules.py`. CI runs that file with the oldest fsspec that the package allows, too.
