# CL26c: a failed program saves a part, if its handler starts a thread to close the file

**State:** not fixed, and now one of the manual's limits: the program asked for the save. What follows was written under the rule that [closing saves](../closing-saves.md) has replaced.

## How it showed

A model found it, as what [CL26b](CL26b.md)'s fix left: a `finally` that starts `Thread(target=lambda: file.close())`, and joins it.

## Cause

The new thread has no exception.

## The attempt that failed

e8f22962 wrapped `Thread.start`. A thread that a handler started counted as a part of that handler, for the files that were open by then, and only while the handler ran. The bug's script then passed.

It was undone, since it harmed sound programs. Pools start workers in unrelated handlers, and such a worker dropped a whole file ([FP27](FP27.md)). Finding out whether a handler still ran stalled event loops ([FP26](FP26.md)), and could leave the collector of cycles off ([FP28](FP28.md)).
The bug takes a program that has failed, and the old version stays in the history.

Nor did it end the bug. These still saved a part:

- **An older thread that a queue tells to close.** The package sees one thread in a handler, and another that closes. So it does in [FP15](FP15.md)'s sound program.
- **A new thread that closes after the handler has ended.** It looks like a worker that was started on demand, in an `except KeyError`.
- **A new thread that hands the close on to a `ThreadPoolExecutor`.**

The first two were called CL26d for a time, and the last is a part of [FP30](FP30.md).

## Tests

`audit/bugs/CL26c.py` is expected to fail. So are the cases `lambda-in-own-thread`, `lambda-in-awaited-thread` and `lambda-in-another-pool` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`.
