# A map larger than memory

**Decided:** while the disk is cold, a machine sets work aside until other threads have made a dry run of it. The map's collector has a thread of its own.
**Status:** holds, with the gaps in the last section. **Code:** `machine/src/prefetch.rs`, `ring/src/seat/prefetch.rs`, `tree/src/prefetch.rs`, `rules/src/dry_run.rs`, `store/src/page_cache.rs`, `store/src/readers.rs`.

**The problem.** A node that was not in memory was read on the thread that runs all of a server's rings, one read at a time. With three million files
and an empty page cache, saves waited 5 s at the median. At 300 million files that is the normal case. [An earlier trial](the-map-on-disk.md#reading-ahead-built-and-not-kept)
read ahead with nobody waiting for it, so execution could overtake it, and it showed no gain.

## The options

Only the last was built.

| | why not |
|---|---|
| execute on a worker, and let it block | Other rings go on, but this ring still makes one read at a time. Secondaries and reads gain nothing. |
| execute against memory alone, and start again after a miss | A miss in the middle of an entry spoils the leader's whole draft, and each try finds only one more node. |
| look ahead on the network's threads, before the mailbox | The simulator would not run it. A member that catches up receives blocks newest first, seconds before it executes them. |
| list each operation's keys, and fetch those | It is a second copy of the rules, which would drift from the first. |
| **a dry run of the real code on other threads, and the work waits for it** | Execution is paid for twice, less the hashing. |

A lookup is a closure whose result is thrown away, so a wrong or missing prefetch costs time and never an answer. For the same reason a
part that has 4,096 lookups under way just does further work at once, as it did before.

- **A request** is prefetched before it enters the pool, so the leader's draft finds it in memory.
- **A block** is prefetched when it is within 512 entries of being executed. Its entries run side by side.
- **A restart** prefetches its log 1,024 entries at a time.
- **A read** is first tried on the machine's own thread, with reads that refuse to wait (`RWF_NOWAIT`). Most reads of a real workload are of popular files,
  and those then cross no thread.
- **Pushes** keep their order, or a secondary would take the second for a gap.

**Only while cold.** A second execution would tax every server whose map fits. So every read first asks the kernel not to wait, and a refusal makes the disk cold
for 30 s. The price is that the first miss after a warm spell does stall its thread.

**No pins.** We had planned to pin what was fetched, since a small cache had evicted it before its use in a trial. The cache gave new items 3% of its room.
It now gives them a quarter, which is 48 MiB or some 30,000 nodes by default, and the page cache stands behind it. Work that waits longer than that lasts,
such as a leader's queue in overload, reads the disk again.

## What else waited for the device

We read each thread's own counters in `/proc`, with 600,000 files, a tenth of the usual caches, and the page cache dropped twice a second.
At 1,000 saves and 2,000 reads a second the ring's thread read nothing, and its prefetching threads 5.4 MB/s.

- **The vote log's writer read 650 kB/s.** It overwrites old segments, and to change part of a page that is not cached the kernel first reads the page. That was on
  the path of every vote. A write now ends at the end of a page.
- **The collector** made 4,000 to 6,000 single reads a second on the thread that stores checkpoints, and new nodes pile up in memory while a checkpoint waits. It now has its own
  thread, may fall eight checkpoints behind, and reads a segment in stretches of 256 KiB.
- Files that are read at random now say so to the kernel. This machine's readahead was 8 MiB. We did not measure that change by itself.
