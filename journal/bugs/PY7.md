# PY7: `fs.get` wrote outside its folder

**State:** fixed

## How it showed

A model, testing the Python package, found it. With fsspec 2024.12, a key with `..` in it was written two folders above the destination.

## Cause

Keel left the check to fsspec, and only its newest release has one.

## Fix

`_get` is Keel's own. It checks every name with `require_inside` before it writes anything. The first run with the oldest fsspec also showed that `rm` of a pattern raised `TypeError` there, which is mended.

## Cost

One such name stops the whole `get`.

## Tests

`test_a_download_stays_in_its_folder` in `python/tests/test_rules.py`. CI runs that file with the oldest fsspec that the package allows, too.
