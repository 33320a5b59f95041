# RV1: `fs.get` wrote through a local link

**State:** fixed

## How it showed

A model, testing the Python package, found it. A link to a folder in the destination led a download outside it.

## Cause

Nothing knew the top of the download.

## Fix

[PY7](PY7.md)'s check refuses a link on the way. It looks before the download begins, so it does not stop a local program that makes one meanwhile.

## Cost

An `lstat` for each part of each name.

## Tests

`test_a_download_stays_in_its_folder` in `python/tests/test_rules.py`. CI runs that file with the oldest fsspec that the package allows, too.
