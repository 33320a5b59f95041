# CL7: `fs.rm` of a pattern ignored `maxdepth`

**State:** fixed

## How it showed

A model, testing the clients, found it. It deleted files at every depth.

## Cause

`_rm` did not pass the depth to `_glob`.

## Fix

It does.

## Cost

None.

## Tests

`test_a_path_means_what_was_named` in `python/tests/test_rules.py`.
