# SZ2: a member that was away from a large, busy ring did not vote for minutes

**State:** fixed

## How it showed

With 5 million files and 1 GiB for each server, a member that was away for 60 s did not vote within 150 s, nor an emptied one within 300 s. Six clusters shared one disk then, and the ring carried only 1,300 to 1,500 saves a second.

## Cause

The replay ran out of memory. Alone, it made about 15,000 updates a second, but its process passed 1.2 GB within 14 s, which left no page cache, and was then killed by its control group.

- Each update of a large map leaves about 9 kB of new nodes. The first checkpoint came after 40,000 updates, whatever they took. It was written in paced pieces over 2 s, while up to 160,000 more piled up.
- Ranges were sized by their bytes on the wire. So 115,000 small saves waited decoded, and 7,000 at a time kept their own paths of the map.
- The member also kept 15 s of the replayed blocks in memory, for nobody.

A second fault halved the rate across any change of epoch. The dry runs used the newest epoch's rules, failed at once for an older block, and so fetched nothing.

## Fix

See [replaying from disk](../replaying-from-disk.md#a-replay-within-its-memory).

## Tests

`a_replay_waits_for_its_checkpoints_and_fetches_no_block_twice` in `sim/tests/seats/long_absences.rs`. The rows `away` and `wipe` of `lab/size.sh` try the full size, and print the member's peak memory. The prefetch across epochs has no test.

## On slow disks

A model later gave each member's disk 500 reads a second, in a ring of 3 million files that took 60 saves a second. One member had missed a burst, and one peer lacked those blocks. The member never voted again: it began 11 copies in three minutes, and dropped 26 sources.
[Slow is not failed](../slow-is-not-failed.md) has the causes, the fix and its tests.

## What is left

SZ2a: an emptied member replayed only about 3,600 updates a second, for no known reason. Neither row of `lab/size.sh` has been run at 5,000 saves a second since the fix.
