# FC3: with zstd, `discard` saved the file

**State:** fixed

## How it showed

A model, trying to break the fixes of the commands and Python, found it. Part of a file replaced the whole.

## Cause

[PY1](PY1.md)'s fix closed the compressor first, and that one closes its file.

## Fix

A compressor gets a file whose `close` does nothing.

## Cost

None.

## Tests

`test_a_compressor_that_closes_its_file_saves_nothing` in `python/tests/test_rules.py`.
