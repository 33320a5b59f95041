# FP7: a missing name deleted or read its neighbours

**State:** fixed

## How it showed

A model found it, trying to break the fix of [CL20](CL20.md).

## Cause

That fix covered only brackets. `fsspec.get_mapper`, a cache and a pickle each make fsspec's mapper, and not Keel's. zarr clears a name by `_rm`.

## Fix

`rm` and `mv` cover `?` too. Every `FSMap` over Keel becomes Keel's, which takes exact names. The asynchronous `_rm` takes no pattern: it raises `Invalid` for a missing name that would match something, and otherwise `NotFound`.

## Cost

`await fs._rm(pattern)` must pass the result of `_glob`. zarr cannot create `run*.zarr` beside `run1.zarr`.

## Tests

`test_brackets_in_a_name_reach_no_neighbour`, `test_no_mapper_takes_a_name_for_a_pattern` and `test_zarr_clears_no_neighbour_of_a_name_with_a_star`.

## What else was weighed

`NotFound` in both cases would let zarr go on. But programs suppress that around a pattern, and would then keep their files with no word.
