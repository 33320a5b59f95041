# CL57: a failed task saves a part, if its handler shields or gathers the clean-up

**State:** not fixed, and now one of the manual's limits: the program asked for the save. What follows was written under the rule that [closing saves](../closing-saves.md) has replaced.

## How it showed

A model found it, testing the Python package, with `finally: await asyncio.shield(clean_up(file))`.

## Cause

`shield` and `gather` run the coroutine in a new task, which has no exception.

## The attempt that failed

e8f22962 wrapped the `create_task` of asyncio's loops, so that a task counted as a part of the handler that had started it. The bug's script then passed, but [FP30](FP30.md) found four more ways in. It was undone with [CL26c](CL26c.md)'s attempt, for the same reasons.

## Tests

The cases `shield-*` and `gather-*` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, are expected to fail.
