# FT1: `fs.put(".", folder)` saved one folder deeper

**State:** fixed

## How it showed

A model found it, trying to break the fix of [CL24](CL24.md).

## Cause

The new `put` took only a final slash to mean a folder's contents.

## Fix

`.` and `..` do too.

## Cost

None.

## Tests

`test_a_dot_means_a_folders_contents_and_a_final_slash_a_place_for_a_file`.
