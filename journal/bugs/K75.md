# K75: slow reads of a map that is larger than memory get honest leaders replaced

**State:** its test passes, since [one deadline](../one-deadline.md). The rest of this page is from before that.

## How it showed

In [a run with ten million files](../a-map-larger-than-memory.md#measured), eight servers shared one disk, and the page cache was dropped every 2 s. The preload replaced 20 leaders, saves stalled for up to 1.6 s, and one site's reads went to far servers.
With 300,000 files none of that showed: see [K67](K67.md). Ten million were not tried again.

The simulator shows the changes of leader, with no fault, on disks whose cache holds only a few nodes. One ring takes 100 small saves a second for 10 s:

| a prefetch takes up to | leaders replaced | the median save | the slowest |
|---|---|---|---|
| 100 ms | 0 | 0.3 s | 0.4 s |
| 200 ms | 6 | 0.5 s | 1.2 s |
| 400 ms | 8 | 0.9 s | 2.0 s |

Every save was answered. We do not know that the real disk was that slow, so the real run may have had another cause. The reads that went far were not looked for.

## Cause

Not traced. It seems that the time in which a leader waits for its prefetches counts against it, though every member's disk is as slow. Syncs that took up to 1.6 s, on all members or on the leader alone, replaced no leader.

## Fix

None.

## Cost

None.

## Tests

`a_preload_onto_slow_and_cold_disks_replaces_no_leader` in `sim/tests/trials.rs` is expected to fail.
