# FS15a: members that lose a version's bytes free the one before, if it has just expired

**State:** open

## Cause

A member forgets a fallback once it has the next version whole. If it loses that afterwards, and the older has left the state by the time it finds out, nothing names the older bytes.

## Fix

None. It would take a note for every replaced version until the sweep, and a check of the newer bytes before each is freed: see [older bytes](../older-bytes.md).

## Tests

`members_that_all_lose_a_versions_bytes_keep_the_one_before_it_that_has_just_expired` in `sim/tests/seats/fallbacks.rs`, which is expected to fail.
