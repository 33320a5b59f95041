# FP8: `fs.mv` and `fs.copy` of lists dropped folders' modes

**State:** fixed

## How it showed

A model found it, trying to break the fix of [RV5](RV5.md).

## Cause

That fix left lists out.

## Fix

Two lists are treated as single names are. `mv` removes the marker of each folder that it has moved.

## Cost

None.

## Tests

`test_a_folder_keeps_its_permissions_and_its_empty_folders`.
