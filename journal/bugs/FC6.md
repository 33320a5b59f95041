# FC6: `rm` of a pattern with a final slash deleted files

**State:** fixed

## How it showed

A model, trying to break the fixes of the commands and Python, found it. `run/*/` took `run/summary.csv` too.

## Cause

The slash was dropped before the match.

## Fix

`_expand_one` keeps it, and `rm` now goes through that too.

## Cost

None.

## Tests

`test_a_path_means_what_was_named` in `python/tests/test_rules.py`.
