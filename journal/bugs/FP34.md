# FP34: under click 8.1, a text file is not saved, and the program exits with 0

**State:** ended by the rule that [closing saves](../closing-saves.md). What follows was written before that.

## How it showed

A model found it beside [FP25](FP25.md), with `ctx.with_resource` of a text file or of `fsspec.open`. It is older than the fix that caused FP25. click's newest release is spared.

## Cause

click 8.1 ends a successful command by raising `Exit`, and closes its `ExitStack` while that is being handled. The file takes that for a failure. It warns and raises the exception again, which click expects.

## What was weighed

Counting each such refusal for the exit code would fail every program that catches an error and goes on without its file. Trusting the block's end would widen [CL55](CL55.md) to text files, and would not help `fsspec.open`, which only calls `close`.

## Tests

The cases `clicks-text` and `clicks-opener` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, are expected to fail.
