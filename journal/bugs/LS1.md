# LS1: `numpy.savetxt` could not write to a binary file

**State:** fixed. A model found it.

## Cause

numpy first writes a `str`, and goes on with bytes after the `TypeError`. The refused call had spoiled the writer.

## Fix

A write checks its argument before it takes the writer.

## Test

`test_numpy_writes_text_to_a_binary_file`, in `python/tests/test_library.py`.
