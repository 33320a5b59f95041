# FP23: a handler's job saved a part, if it flushed the file before it closed it

**State:** its fix was a guess, and has been removed on purpose: [closing saves](../closing-saves.md).

## How it showed

A model found it, testing the fixes to the Python package. `finally: await to_thread(finish, file)`, where `finish` flushed and closed a text file, replaced the good version with a part.

## Cause

[CL26b](CL26b.md)'s fix spared a job that wrote the file's first bytes, as its author. A flush passes on what others have written, and looked the same.

## Fix

That exception is deleted. A job that a handler submits saves no file that was open by then, whoever wrote it. So it is in one thread too.

## What else was weighed

Telling a flush from a write would leave a second hole: a program that fails before its first row, and whose job writes the footer and closes. That makes the same calls as the sound author, so no rule can spare one and refuse the other.

## Cost

A job that is submitted in an unrelated handler, and writes all of an older file, gets that exception from `close`. `commit` saves.

## Tests

The cases `job-flushes-*` and `job-writes-only-a-footer` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`. The case `failure-beside-the-author` demanded a save of the footer's program, against the manual, and now calls `commit`.
