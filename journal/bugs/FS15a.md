# FS15a: members that lost a version's bytes freed the one before, if it had just expired

**State:** fixed

## Cause

A member forgot a fallback once it had the next version whole. If it lost that afterwards, nothing named the older bytes.

## Fix

A note now lasts until the pass that frees its bytes: see [older bytes](../older-bytes.md).

## Tests

`members_that_all_lose_a_versions_bytes_keep_the_one_before_it_that_has_just_expired` in `sim/tests/seats/fallbacks.rs`.
