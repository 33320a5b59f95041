# CL28: `fs.copy` and `fs.get` of a list left files out

**State:** fixed

## How it showed

A model found it, testing the Python package.

## Cause

They repeated three habits of fsspec.

## Fix

Folders in two lists are entered. Two files with one target, or a missing name, raise before anything is changed.

## Cost

None.

## Tests

`test_a_copy_of_a_list_is_whole_or_fails`, in `python/tests/test_paths.py`.
