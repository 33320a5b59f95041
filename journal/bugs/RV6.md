# RV6: `keel://` ignored a condition that it does not implement

**State:** fixed

## How it showed

A model, testing the Python package, found it. `if_absent=True` replaced a file.

## Cause

Each call dropped the options that it did not name, since fsspec's users pass many.

## Fix

What is left over goes to `_refuse_ours`, which raises for any of Keel's own. `copy` now takes `version`.

## Cost

Such a call now raises `TypeError`.

## Tests

`test_an_option_that_would_be_ignored_is_refused` in `python/tests/test_rules.py`.
