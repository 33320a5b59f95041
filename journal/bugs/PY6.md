# PY6: `fs.rm("x/")` deleted the file `x`

**State:** fixed

## How it showed

A model found it, testing the Python package.

## Cause

fsspec strips a final slash.

## Fix

`rm` and `isdir` keep it.

## Cost

None.

## Tests

`test_a_final_slash_names_the_folder_and_not_the_file`, in `python/tests/test_paths.py`.
