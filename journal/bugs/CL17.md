# CL17: taking a snapshot again, after the first ring had lost it, destroyed the healthy rings' parts

**State:** fixed

## How it showed

A model found it, testing the clients after recoveries. A recovery dropped a snapshot from a project's first ring. `snapshot create` under that name succeeded. The address then gave other bytes in a ring that never had a fault, and the version that the old part had kept was gone.

## Cause

Only the first ring checked the name. A later ring put the new snapshot in the place of its own.

## Fix

The client refuses a name that any ring has. Under ruleset 2, no ring takes a name that it has or had.

That kept the healthy rings' parts, but nobody could read them by the address: only the first ring knew whether they were taken in time (rule N7). So the confirmation now goes into the first ring's log, and every ring notes it. If a first ring that has been recovered lacks it, the reader asks the others.

## Cost

A listing of snapshots in each ring of a split project, when one is taken, and a second wait for the rings. A snapshot uses two of its owner's turns. After a recovery of the first ring, a name that it lacks takes a fresh read of every ring.

## Tests

`n4_a_name_that_the_first_ring_has_lost_never_mixes_two_snapshots` in `execution/tests/execution/snapshots.rs`. Its last line used to demand the replacement. It now demands that the old part stays, and that the new snapshot has none there. Planted: `n4-later-ring-replaces-its-part`.

`n7_a_healthy_rings_part_is_read_though_the_first_ring_has_lost_the_snapshot` in `cli/tests/cluster/lost_names.rs`. Planted: `n7-only-the-first-ring-is-asked`.
