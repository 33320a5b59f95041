# FT4: `put` and `copy` of lists saved a file under a folder's name

**State:** fixed

## How it showed

A model found it, trying to break the fix of [FP11](FP11.md).

## Cause

A target's final slash was dropped.

## Fix

A file goes into such a target.

## Cost

None.

## Tests

`test_a_dot_means_a_folders_contents_and_a_final_slash_a_place_for_a_file`.
