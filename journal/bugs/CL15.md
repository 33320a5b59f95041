# CL15: a forked child said that files do not exist, once the package was removed

**State:** fixed

## How it showed

A model found it, testing the Python package.

## Cause

The child read the library by its path, and fsspec took that `FileNotFoundError` for an answer.

## Fix

The import maps the library, so a child loads the same bytes after a removal or an upgrade. `exists` catches only Keel's `NotFound`.

## Cost

One descriptor.

## Tests

`test_a_child_works_after_the_package_was_removed`, in `python/tests/test_processes.py`.
