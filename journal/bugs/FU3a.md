# FU3a: an erased version stays on a member, if it would have expired meanwhile

**State:** open

## Cause

The state has no record of an erasure, and a member that copies a state sees no requests. So it takes a version for erased only if it has gone before it was due ([older bytes](../older-bytes.md)).

## Fix

None. The ring would have to record each file's erasures, which is a change to execution.

## Tests

`a_version_that_was_erased_is_not_kept_though_it_would_have_expired_since` in `sim/tests/seats/fallbacks.rs`, which is expected to fail.
