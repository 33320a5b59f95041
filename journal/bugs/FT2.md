# FT2: a file that was committed in a transaction made it discard the others

**State:** fixed

## How it showed

A model found it, trying to break the fix of [FP1](FP1.md).

## Cause

A saved file that had been collected passed for a dropped one.

## Fix

The transaction keeps it.

## Cost

None.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, case `commit-in-transaction`.
