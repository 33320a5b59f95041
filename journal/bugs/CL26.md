# CL26: a failed `open_files` through a cache saved a part

**State:** fixed

## How it showed

A model found it, testing the Python package.

## Cause

`put` knew only one of the two ways in which a cache calls it.

## Fix

A cache's file is Keel's own writer: see [FP5](FP5.md). The second case is [CL26a](CL26a.md).

## Cost

None.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, case `open-files`.
