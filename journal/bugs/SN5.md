# SN5: `keel verify` of a snapshot vouched for files that had been erased

**State:** fixed

## How it showed

A model found it, testing snapshots. A site's server was cut off, and an owner removed a snapshot and erased its file. `verify` of that snapshot at that site then exited with 0, and named three signers.

## Cause

A snapshot is read under a header of any age. `verify` got a fresh header apart from that, and never looked at what it held.

## Fix

After each fresh header, it reads the snapshot in that ring again. The user's floor then rules out any older header, and a ring that has a snapshot has all its versions.

Other reads of a snapshot still take a header of any age, since they must work at a site that is cut off.

## Cost

One nearby read for each ring.

## Tests

`no_fresh_header_vouches_for_a_snapshot_that_has_been_removed_since_it_was_read` in `cli/tests/cluster/kept.rs`. Planted: `removed-snapshot-is-vouched-for`.
