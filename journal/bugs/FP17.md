# FP17: clearing a list saves a part, under a text wrapper

**State:** fixed, with [FP17a](FP17a.md)

## How it showed

A model found it, testing the fixes to the Python package. `files.clear()` saved a part of a zstd text file.

## Cause

The wrapper's destructor is in C and runs under a call, and the layer below it does not pass `_dealloc_warn` on.

## What is fixed

The text wrapper of `fsspec.open` now has a destructor in Python, which the writer sees.

## What is open

A plain `io.TextIOWrapper` over such a layer, as from `zstandard.open` or over an Arrow stream. Looking for `PyObject_CallFinalizerFromDealloc` on the machine's stack was weighed, and not tried: it would also refuse a file that a finalizer opens and closes soundly, unless each `open` took a whole backtrace too.

## Tests

The case `cleared-fsspecs-text` of `test_the_exit_code_says_whether_the_file_was_saved`, in `python/tests/test_closing.py`, passes, and `cleared-text` is expected to fail.
