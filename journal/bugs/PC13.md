# PC13: just after a split, `project rm` said that an empty project still had files

**State:** fixed

## How it showed

A model found it, checking a record against the promises. A project of 5,000 files was split and emptied. `project rm` then exited with 4.

## Cause

Each half counts the other's files until it has dropped them.

## Fix

Until then a ring answers a freeze with "not yet". The client waits, and exits with 5 if its time runs out. `DeleteBucket` takes the same step.

## Cost

Ruleset 2.

## Tests

`a_ring_that_still_counts_its_other_halfs_files_does_not_say_that_it_has_files` in `execution/tests/execution/removal.rs`. Planted: `other-halfs-files-refuse-a-removal`.
