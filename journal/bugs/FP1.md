# FP1: a transaction saved half of a file whose writer had failed

**State:** fixed

## How it showed

A model found it, trying to break the fix of [FD3](FD3.md).

## Cause

That fix let a transaction commit a file that was never closed.

## Fix

A transaction saves nothing if a file of it has failed or been dropped. It holds an open file weakly, so that a drop shows.

## Cost

`fs.open(...).write(...)` in a transaction raises at its end.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, cases `dropped-in-transaction` and `open-in-transaction`.
