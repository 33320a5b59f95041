# KM6: members read `Suspended`, which nobody had set

**State:** fixed

## How it showed

A gateway was killed during `PutBucketVersioning` on a split project. The second ring never had versioning, and members were told `Suspended` (K10).

## Cause

That of [KH20](KH20.md). And while the rings differed, the client made an answer up for all but owners.

## Fix

The rings finish the change by themselves. A read of the state waits for them, whoever asks, and fails with 503 if one is down.

## Cost

As for KH20.

## Tests

`a_change_of_versioning_that_was_cut_short_holds_in_every_ring_once_any_member_has_read_it`. Planted bug: `propagation-versioning-read-early`.
