# CL57: a failed task saved a part, if its handler shielded or gathered the clean-up

**State:** fixed

## How it showed

A model found it, testing the Python package, with `finally: await asyncio.shield(clean_up(file))`.

## Cause

`shield` and `gather` run the coroutine in a new task, which has no exception.

## Fix

[CL26c](CL26c.md)'s rule holds for tasks too: one that a handler starts counts as a part of it while it runs. The task's context has a mark, which `to_thread` passes on.

## Cost

The `create_task` of asyncio's loops is wrapped. The rest is as for CL26c.

## Limits

A task that closes after the handler has ended is CL26d. Loops of other makers are not wrapped.

## Tests

The cases `shield-*`, `gather-*` and `task-outlives-handler` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`.
