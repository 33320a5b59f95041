# FT3: a sound worker failed its parent

**State:** fixed

## How it showed

A model found it, trying to break the fix of [FP5](FP5.md).

## Cause

The parent counted open files before Python had joined its workers.

## Fix

While any file is open, it waits for them first.

## Cost

None.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, case `unjoined-worker`.
