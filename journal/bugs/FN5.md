# FN5: while a ring's rights differ, each `snapshot create` leaves an unreadable snapshot, and uses up its name

**State:** fixed

## How it showed

A model found it, testing the fix of [SN7](SN7.md). After a recovery dropped a `share` from a split project's first ring, each new snapshot stayed incomplete.

## Cause

`take_snapshot` stopped at the report that a ring differs, before its confirmation.

## Fix

`await_rings` reports a difference only once every ring has come to the change. `take_snapshot` then goes on to its review, which fails if any ring lacks its part.

## Cost

`snapshot create` no longer reports that the rings' rights differ.

## Tests

`client/lib/handle::snapshots::tests::n7_a_ring_that_differs_does_not_keep_a_snapshot_from_its_review`. Planted: `n7-differing-ring-spoils-a-snapshot`.
That is a unit test. No test in the project runs the whole recovery.
