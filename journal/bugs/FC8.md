# FC8: compressed UTF-16 lost its byte order mark

**State:** fixed

## How it showed

A model, trying to break the fixes of the commands and Python, found it. The file could not be read back.

## Cause

[PY1](PY1.md)'s wrapper did not say that it is seekable, as `GzipFile` does.

## Fix

It says what its compressor says.

## Cost

None.

## Tests

`test_compressed_text_has_its_byte_order_mark` in `python/tests/test_rules.py`.
