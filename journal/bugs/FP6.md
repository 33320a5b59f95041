# FP6: `fs.rm("x/")` still deleted the file `x`

**State:** fixed

## How it showed

A model found it, trying to break the fix of [PY6](PY6.md).

## Cause

With no such folder, it fell through to the file.

## Fix

It raises.

## Cost

None.

## Tests

`test_a_final_slash_names_the_folder_and_not_the_file`.
