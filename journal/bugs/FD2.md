# FD2: a `with` block that `sys.exit(0)` ended saved nothing, and said nothing

**State:** fixed

## How it showed

A model, trying to break the second fixes of Python, found it. The same happened when a generator was closed.

## Cause

[FC2](FC2.md)'s fix changed `close`, and not the end of a `with` block. It also let `close` save at the end of a generator, which is half of FD1: that generator's consumer may have failed.

## Fix

Both have one rule. An exception that would pass for success saves nothing, and is replaced by `Local`.

## Cost

A generator that is meant to save when it is closed must call `commit`.

## Tests

`test_an_exception_that_means_success_never_hides_an_unsaved_file` in `python/tests/test_rules.py`.
