# CL24: `fs.put` of a name with brackets saved another file, or none

**State:** fixed

## How it showed

A model found it, testing the Python package.

## Cause

fsspec took each local name for a pattern.

## Fix

`_local.expand` takes a name that exists as it is, and raises for one that matches nothing.

## Cost

None.

## Tests

`test_put_saves_each_file_that_it_is_given_or_fails`, in `python/tests/test_paths.py`.
