# FP9: a dropped file that `pipe` wrote anew still failed the program

**State:** fixed

## How it showed

A model found it, trying to break the fix of [FD3](FD3.md).

## Cause

Only a writer's commit cleared it.

## Fix

`pipe` and `put` do too.

## Cost

None.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, case `second-try-by-pipe`.
