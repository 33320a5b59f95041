# FP32: a transaction that is retried and saves everything exits with 1, if its pool appends

**State:** ended by the rule that [closing saves](../closing-saves.md). What follows was written before that.

## How it showed

A model found it, testing the fixes to the Python package.

## Cause

[FP13](FP13.md)'s fix counts the failed transaction's file as dropped until it is written anew, and an append does not count as that.

## What was weighed

Nothing tells whether a later append repeats the dropped one. Letting it count would hide a lost append, and undoing FP13's fix would drop files in silence again. Both are worse.

## Tests

The case `retried-append` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, is expected to fail.
