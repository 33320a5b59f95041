# FD1a: clearing a list saved part of an Arrow stream

**State:** its fix was a guess, and has been removed on purpose: [closing saves](../closing-saves.md).

## How it showed

A model found it, as what [FD1](FD1.md)'s fix left.

## Cause

Arrow's compressed and buffered streams close their file in a C++ destructor. Under a call, Python's stack shows no sign of that.

## Fix

The machine's stack does: Arrow closes through its exported `CloseFromDestructor`, and `compiled_callers` names the nearest functions.
A destructor's close now does nothing at all. So a file that the program still holds is saved by its own `with`, and one that nobody holds is dropped as never closed.

## Cost

One `backtrace` for each close, in a program that has imported pyarrow.

## Tests

`test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, cases `cleared-gzip`, `cleared-buffer`, `closed-buffer` and `dropped-wrapper`.

## What else was weighed

Trusting only a call that is named `close` would refuse `write_dataset` and DuckDB, which close from C++.
