# UF6: a zip garbled the letters of a name with a colon

**State:** fixed

## How it showed

A model found it, trying to break the fix of [XT3](XT3.md). Python's `zipfile` read `12:30 µm.csv` in code page 437.

## Cause

The zip crate marks a name as UTF-8 only if it may rewrite it, and it cuts a name at a colon.

## Fix

Every name goes in as bytes, and the writer sets the flag itself, in the entry and in the index. The Unicode Path field would need no such patch, but Python reads it only from 3.12.

## Cost

None.

## Tests

`test_a_zip_has_the_right_letters_beside_a_colon`, in `web/tests/test_downloads.py`.
