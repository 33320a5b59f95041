# AD2: balancing never replaced a dead server in a ring with a growing file

**State:** fixed

## How it showed

A model, testing the operator's tools, synced a log of 12 MB 60 times. The ring's size was given as 722 MB, so a spare with 1 GB seemed to lack the room.

## Cause

The size was the sum of all versions' sizes, though a growing file's versions share their chunks.

## Fix

A member reports [the sum of the ring's ledgers](../splits-with-leave.md#the-size), which count a shared start once (rule W20). The status says so if no primary has the room to take a seat.

A copy within Keel still counts in full, as do versions that share chunks without proving it, up to [all that a member stores](UO5.md).

## Cost

A report reads up to 256 ledgers of each ring. A ring with more projects takes [several steps](UO2.md) to update its size.

## Tests

`a_rings_size_leaves_out_dropped_versions_and_what_a_growing_files_versions_share` in `cli/tests/cluster/balancing.rs`. Planted: `a-rings-size-is-the-count-of-its-versions`.
