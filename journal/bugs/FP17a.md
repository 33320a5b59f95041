# FP17a: dropping a plain text wrapper over zstandard or Arrow saved a part

**State:** its fix was a guess, and has been removed on purpose: [closing saves](../closing-saves.md).

## How it showed

A model found it, as what [FP17](FP17.md)'s fix left.

## Cause

The wrapper's destructor is in C, and Python's stack does not show it under a call.

## Fix

A writer counts the destructors on the machine's stack, Python's and Arrow's, when it is opened and when it is closed. A close under more of them saves nothing. So a destructor can still open and close a file of its own.

## Cost

One `backtrace` for each open and each close. Each thread keeps the names that it has looked up.

## Limits

It goes by the symbol `PyObject_CallFinalizer`, so a build of Python that inlines that is not helped. That was not tried. The collector of cycles does not pass through it either, which was [FP24](FP24.md).

## Tests

The cases `cleared-text` and `compiled-destructor` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`.
