# One file for a vote

**Decided:** small content rides in the vote log, so that a vote waits for the sync of one file.
**Status:** holds. **Code:** `store/src/wal_writer/`.

**The problem.** On separate machines a vote's sync took 2 to 8 ms at peak, and up to 27 at p99. A save waits for two, and
often for the one before each. The log was overwritten in place, but content was appended to a pack beside it, and an append
makes the file system commit its own journal, with whatever other files have put there.

**The options,** as a small program that made one primary's writes: 26 MB/s, and a sync every 4.2 ms. Median and p99, in ms.

| | a fast machine | a slow one | eight at once on one disk with no journal |
|---|---|---|---|
| pack and log, synced side by side, as it was | 1.7, 2.4 | 3.0, 6.3 | 0.6, 1.6 |
| the same, with the pack's space reserved | 1.4, 2.0 | 3.4, 5.2 | 0.6, 1.3 |
| the same, and past the page cache | 0.9, 1.7 | 1.9, 2.9 | 0.4, 0.8 |
| records and content appended to one file | 1.4, 2.0 | 3.2, 5.4 | 0.4, 0.9 |
| **content in the log too, and the pack synced later** | **0.6, 1.2** | **1.8, 2.7** | 0.4, 2.0 |
| no content at all | 0.6, 0.8 | 1.4, 2.0 | 0.3, 0.5 |

Going past the page cache would send each first read of new content to the disk, and secondaries ask for it at once.

**What we chose.** Small content rides in the log, and the pack is synced every 2 MB by another thread (`store/src/wal_writer/`).
[The store's first design](the-store.md) turned this down, because it writes small content twice. That price is real, so a group
carries at most 512 KiB. When the disk falls behind, groups grow past that, and content goes to the pack alone.

It also removed a rule. A group used to count as torn if its chunks were missing, since the two files could land in either order.

**At peak,** the median sync of six primaries, before and after, one run each:

| before | 4.2 | 2.3 | 5.9 | 5.4 | 4.0 | 7.9 |
|---|---|---|---|---|---|---|
| after | 4.0 | 0.8 | 2.8 | 3.0 | 8.1 | 1.3 |

The first and fifth were on hosts that were short of cores: they took 8 ms under a light load too. They spoilt that run's saves
(34 and 151, against 32 and 75), so it shows the syncs and no more.

**On one machine** eight primaries now write 450 MB/s to one disk, against 290. That disk's file system has no journal, so there is
little to gain. In two pairs of runs with and without carrying, the worst p99 was 6,743 against 370 while the host was taking the
machine's time, and 633 against 692 when it was not. We kept it for separate machines, which are what Keel is for.
