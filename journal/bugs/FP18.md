# FP18: a sound task was failed after it had saved

**State:** fixed

## How it showed

A model found it, testing the fixes to the Python package. A task raised for an earlier task's file, so a retry appended twice. A log that an initializer had opened failed every task.

## Cause

[CL22a](CL22a.md)'s fix charged each dropped or open file of the worker to the next task that succeeded.

## Fix

A file belongs to the task that opened it, and fails only that one, if it is dropped by then. An open file fails no task.

## Cost

A part of CL22a is open again. As before that fix, a parent that has imported `keel` exits with 1 if one worker dropped a file and another wrote it anew.

## Tests

`test_a_task_fails_neither_for_a_file_that_stays_open_nor_for_another_tasks`, in `python/tests/test_closing.py`.
