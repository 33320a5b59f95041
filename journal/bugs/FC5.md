# FC5: some calls still ignored a condition

**State:** fixed

## How it showed

A model, trying to break the fixes of the commands and Python, found it. They were `rm` of a folder, `cp_file(mode=)`, and `open` to write with `version=`.

## Cause

[RV6](RV6.md)'s check missed them.

## Fix

They pass it too.

## Cost

None.

## Tests

`test_an_option_that_would_be_ignored_is_refused` in `python/tests/test_rules.py`.
