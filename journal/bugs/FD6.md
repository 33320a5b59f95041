# FD6: UTF-16 text had no byte order mark

**State:** fixed

## How it showed

A model found it, trying to break the fix of [FC8](FC8.md).

## Cause

`TextIOWrapper` writes the mark only to a file that says it can seek.

## Fix

`Sequential` says so to a call that has also asked `writable`, as that constructor does.

## Cost

None.

## Tests

`test_utf_16_has_its_byte_order_mark`, in `python/tests/test_closing.py`.

## What else was weighed

Saying so to everyone would make tools seek that stream today.

A compressed append through pandas repeats the mark. It gives the same bytes on a local disk and in fsspec's memory store: pandas' own `GzipFile` is at position 0, and Keel sees only compressed bytes. `fs.open(..., compression=...)` adds none.
