# CO37: setting private versions aside filled a nearly full survivor

**State:** fixed. A model found it, testing the core.

## How it showed

A survivor with 18 MiB free had missed the deletion of 6,000 private files. During the recovery it wrote its disk down to 0 bytes, and stopped at each start.

## Cause

[FS11](FS11.md) limited only the contents to half of the room. Each private version also has a file of its own, which takes a whole block.

## Fix

That file has the same limit. Its text waits in `waiting-for-room`, as it does for an inode since [CO36](CO36.md).

That alone failed: the lists then took 14 MB. `labels.tsv` had 6 of them, in sealed labels that nobody can read there, and that the version's own file has too. It leaves those out now.

## What is left

The lists have no limit, since they are the only record of what waits. They take about 750 bytes for each plain version, and 1,400 for a private one. So a reserve of 2 GiB lasts for over a million.

## Tests

`a_private_versions_own_file_waits_for_room_too` in `store/src/set_aside.rs`. Planted: `a-private-versions-file-takes-the-reserve`.
