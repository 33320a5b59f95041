# FU3a: an erased version stayed on a member, if it would have expired meanwhile

**State:** fixed

## Cause

The state had no record of an erasure, and a member that copies a state sees no requests. So it took a version for erased only if it had gone before it was due.

## Fix

Ruleset 3 records each file's erasures: see [older bytes](../older-bytes.md).

## Tests

`a_version_that_was_erased_is_not_kept_though_it_would_have_expired_since` in `sim/tests/seats/fallbacks.rs`.
