# FC1: `get`, `cat` and `copy` called a live file missing

**State:** fixed

## How it showed

A model, trying to break the fixes of the commands and Python, found it. With no old versions kept, a colleague saved a file during the call.

## Cause

[RV7](RV7.md)'s fix read the listed version, and passed on its absence as the file's.

## Fix

`_as_listed` raises `Conflict`, whatever `on_error` says. Reading the latest version would mix two publications again.

## Cost

Such a call fails, and must be repeated.

## Tests

`test_a_file_whose_listed_version_has_gone_is_not_called_missing` in `python/tests/test_rules.py`.
