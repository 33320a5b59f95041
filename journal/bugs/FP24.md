# FP24: the collector of cycles saved a part, through a text wrapper over Arrow

**State:** its fix was a guess, and has been removed on purpose: [closing saves](../closing-saves.md).

## How it showed

A model found it, testing the fixes to the Python package. A `TextIOWrapper` that was never closed, and whose holder was in a cycle, replaced the good version with a part. So did one that was left until the exit.

## Cause

[FP17a](FP17a.md)'s fix looks for `PyObject_CallFinalizer` on the stack, and the collector calls each destructor directly.

## Fix

`gc.callbacks` tell when a thread is collecting, and `sys.is_finalizing` covers the last collections, which call none. A close within a collection saves only a file that was opened within it.

## What else was weighed

A callback in Python would run signal handlers, and the collector swallows what it raises, such as a Ctrl-C. One in Rust would run the parent's compiled half in a fork's child. So the callbacks are two built-in functions that only keep their arguments.

## Cost

Two calls at the start and the end of each collection.

## Tests

The cases `collected-cycle`, `cycle-collected-unasked`, `cycle-at-exit`, `collectors-own-file` and `beside-a-collection` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`.
