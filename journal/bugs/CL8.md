# CL8: with a leading slash, `fs.mv` saved under wrong names

**State:** fixed

## How it showed

A model, testing the clients, found it. `/demo/src` moved to `demo/dstdemo/src`.

## Cause

The slash was dropped from the listed names, and not from their top.

## Fix

`_strip_protocol` drops it, for every call.

## Cost

None.

## Tests

`test_a_path_means_what_was_named` in `python/tests/test_rules.py`.
