# CL2: after a recovery, a snapshot's address gave other files

**State:** fixed

## How it showed

A model found it, testing the clients after recoveries. A recovery dropped `p@paper-1`, and a second owner took it again. The address then gave other bytes, even to the profile that had taken the first.

## Cause

Only the ring remembered used names, and it lost them with the snapshot.

## Fix

Rule N9. A profile remembers each address that it has taken or read, and refuses another snapshot there. The taker has always seen what was lost, so she must run `keel accept-loss`. That gives the names back to the ring, which then refuses them to everyone.

What is left is CL2a: another owner uses the name before that, and a profile that never knew the first snapshot reads the second. Neither they nor any server can tell that run from one in which there was no first snapshot. Only refusing every name without the ring's era in it, after any recovery that may have lost saves, would close it. That would stop every program that takes snapshots, for good, and was not built.

## Cost

Ruleset 2. About 60 bytes in a profile for each snapshot, and format 4 of its `trust` files. `accept-loss` takes a read and an update for each project whose snapshots the profile knows.

## Tests

`n9_the_address_of_a_snapshot_that_every_ring_has_lost_means_no_other_files` in `cli/tests/cluster/lost_names.rs`. Planted: `n9-another-snapshot-is-read`, `n9-lost-name-stays-free`.
