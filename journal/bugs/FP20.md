# FP20: `x/` still deletes or replaces the file `x`

**State:** not fixed, and now one of the manual's limits: fsspec and zarr strip the slash. What follows was written under the rule that [closing saves](../closing-saves.md) has replaced.

## How it showed

A model found it, testing the fixes to the Python package. `to_csv("keel://demo/x/")` replaces the file `x`, and `zarr.open_group("keel://demo/x/", mode="w")` deletes it.

## Cause

fsspec strips the slash before Keel is called.

## What is fixed

A mapper's `clear` names its root as a folder, and a cache's `pipe` keeps the slash.

## What is open

Addresses that pass through `fsspec.open` or `url_to_fs`. `_strip_protocol` would have to keep the slash, but its result is also each name in listings and each cache's key, and tools join paths to it. That was not tried. It would not help zarr, which strips the slash itself before it deletes. A subclass of `str` could carry the slash through `fsspec.open`, but would leak into listings, and was not built.

## Tests

`test_a_mapper_and_a_cache_never_take_a_folder_for_the_file_of_its_name`, in `python/tests/test_caches.py`. `test_fsspecs_open_never_takes_a_folder_for_the_file_of_its_name`, in `test_paths.py`, is expected to fail.
