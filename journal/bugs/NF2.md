# NF2: a member on a slow link kept neither version of a file

**State:** fixed. A model found it, trying to break rule F10.

## How it showed

With `--keep-for 2s`, a file was replaced by `mv tmp f`, or by `rm` and a new save. A member that had not yet got the new bytes freed the old.

## Cause

It noted a fallback only for a request with content, and only if the version before had content too.

## Fix

Every version that expires is noted: see [older bytes](../older-bytes.md).

## Tests

Those whose names begin with `a_version_stays_if` in `sim/tests/seats/fallbacks.rs`.
