# CL22b: a file that was open when a pool ended passed unseen, if only the workers used Keel

**State:** fixed

## How it showed

A model found it, as what [CL22a](CL22a.md)'s fix left.

## Cause

The parent runs none of the package, and its pool ignores how workers end. At its last result, the worker looks like one whose `Finalize` will close the file.

## Fix

The verdict is left to the parent's exit. A task that succeeds with a file open makes an empty temporary file, and the worker deletes that marker once the file is saved or discarded. The task's result has a notice in front, which registers a `multiprocessing` finalizer as it is unpickled. That runs after the workers have ended, and if the marker is there, the program exits with 1.
The notice uses only modules that the parent has loaded, and touches no file. So it can neither raise in the pool's thread nor hold an import lock across a fork.

## What else was tried

Failing a task that ends with a file open broke sound programs, and was undone ([FP18](FP18.md)). A `.pth` file would run in every program of the environment.

## Cost

For each such task: one temporary file, one more copy of its result, and one finalizer in the parent. A parent that is killed leaves its markers.

## Limits

A task that fails leaves no marker, since its exception is the report. If the parent is itself a pool's worker, and no process above it has imported `keel`, only that worker's exit code tells.

## Tests

`test_a_workers_unsaved_file_fails_a_parent_that_knows_nothing_of_keel` and `test_a_parent_that_knows_nothing_of_keel_fails_unless_the_file_is_saved_in_the_end`, in `python/tests/test_closing.py`.
