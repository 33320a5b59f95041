# NO8: a file that was moved to another project got no fallback

**State:** fixed, but for [NO8a](NO8a.md). A model found it, trying to break rule F10.

## Cause

A move between projects or rings is a copy and a delete. A deleted file's fallback stayed only while its own project lacked content.

## Fix

A fallback stays while any ring on that server lacks a later file's bytes: see [older bytes](../older-bytes.md).

## Tests

`a_version_stays_if_the_next_was_moved_to_another_ring` in `sim/tests/seats/fallbacks.rs`.
