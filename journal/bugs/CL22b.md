# CL22b: a file that is open when a pool ends passes unseen, if only the workers use Keel

**State:** open

## How it showed

A model found it, as what [CL22a](CL22a.md)'s fix left.

## Cause

The parent runs none of the package, and its pool ignores how workers end.

## What was tried

Failing a task that ends with a file open broke sound programs, and was undone ([FP18](FP18.md)).

## Why no fix is possible in the worker

At its last result, the worker looks like one whose `Finalize` will close the file. After that, the parent reads nothing from it. Saving the file might save a part.

## What is left to try

Code in the parent. A `.pth` file would run in every program of the environment. A result could also register an exit handler as it is unpickled, but an error there hangs the pool. Neither was built.

## Tests

Four cases of `test_a_workers_unsaved_file_fails_a_parent_that_knows_nothing_of_keel`, in `python/tests/test_closing.py`, are expected to fail.
