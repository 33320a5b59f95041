# CL20: writing `run[1-3].zarr` deleted `run1.zarr`

**State:** fixed

## How it showed

A model found it, testing the Python package. zarr clears its target before it writes.

## Cause

A name that did not exist was taken for a pattern, as fsspec's rule is.

## Fix

`rm` and `mv` take a name for a pattern only if it has a `*`. In every call, a leading folder that exists is taken as it is. `fs.get_mapper` reads and deletes by exact names.

## Cost

`fs.rm("f[12]")` raises `NotFound`, and says to use `glob`. [FP7](FP7.md) has what is left.

## Tests

`test_brackets_in_a_name_reach_no_neighbour`, in `python/tests/test_paths.py`.
