# A map larger than memory

**Decided:** while the disk is cold, a machine sets work aside until other threads have made a dry run of it. The map's collector has a thread of its own.
**Status:** holds, with the gaps in the last section. **Code:** `machine/src/prefetch.rs`, `consensus/src/replica/prefetch.rs`, `reads/src/prefetch.rs`, `execution/src/dry_run.rs`, `store/src/page_cache.rs`, `store/src/readers.rs`.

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

**Only while cold.** A second execution would tax every server whose map fits. So every read first asks the kernel not to wait, and the waits
that follow a refusal are added up. 40 ms of them in one second make the disk cold for 30 s. The price is that the first misses after a warm spell do stall their threads.

At first a single miss made the disk cold. We had assumed that a map which fits in memory never misses, which held on one machine. The kernels of separate
virtual machines evicted about 20 pages a second with memory to spare, so every primary prefetched all the time. At the peak the primaries then used 17.8 cores
in place of about 14, and the worst p99 excess was 327 to 431 ms. `8fc9eae` changed the rule.

**No pins.** We had planned to pin what was fetched, since a small cache had evicted it before its use in a trial. The cache gave new items 3% of its room.
It now gives them a quarter, which is 48 MiB or some 30,000 nodes by default, and the page cache stands behind it. Work that waits longer than that lasts,
such as a leader's queue in overload, reads the disk again.

## What else waited for the device

We read each thread's own counters in `/proc`, with 600,000 files, a tenth of the usual caches, and the page cache dropped twice a second.
At 1,000 saves and 2,000 reads a second the ring's thread read nothing, and its prefetching threads 5.4 MB/s.

- **The vote log's writer read 650 kB/s.** It overwrites old segments, and to change part of a page that is not cached the kernel first reads the page. That was on
  the path of every vote. A write now ends at the end of a page, and the writer reads 9 kB/s.
- **The collector** made 4,000 to 6,000 single reads a second on the thread that stores checkpoints, and new nodes pile up in memory while a checkpoint waits. It now has its own
  thread, may fall eight checkpoints behind, and reads a segment in stretches of 256 KiB.
- Files that are read at random now say so to the kernel. This machine's readahead was 8 MiB. We did not measure that change by itself.

**Downloads and copies have threads of their own.** At first they shared the 16. Reading the code showed that a client could then queue 4,096 chunks of 1 MiB ahead
of every small read, and keep 16 cores busy at no charge to its account. They now have four threads and room for about 250 chunks.

## Measured

Both runs are of `many-files.toml`, preloaded in random order, with four primaries, four secondaries and the load on one machine of 32 cores and one disk.
By our estimate eight cold servers at the full load need more than the 100,000 reads a second that this disk gives, so the load was a quarter. We did not limit
memory with a control group. The lab instead dropped each server's files from the page cache every 2 s, which leaves far less than 2 GiB would. Each figure is one run.

| 1,250 updates and 2,500 reads a second, on an idle machine | 100,000 files | 10 million |
|---|---|---|
| a primary's map on disk | | 4,513 MiB |
| the largest primary's memory, preload included; the largest secondary's | 345 MB; 255 MB | 1,507 MiB; 823 MiB |
| saves: median, p99 | 76, 145 ms | 78 to 80, 169 to 173 ms, in the first 20 s of the warm-up |
| plain reads: median, p99 | 2.1, 5.5 ms | 4.5 to 5.1, 54 to 95 ms, likewise |
| voting after a kill | 2.0 s | not reached |

**The large run is incomplete.** Its preload took 842 s, and replaced 20 leaders. Our time limit then ended it 12 s into the measured load, before the kill. Just before that load began,
saves stalled for up to 1.6 s, and their median stayed at 114 ms afterwards, as under a leader away from home. We suspect the lab's sync of its own history of the preload, on the same disk, and have not checked.
The servers were started again for the audit, this time with their page cache left alone. It read back all 10,052,751 versions, at up to 78,000 a second, and the checker found every promise kept.

So saves' p99 was 1.2 times the small run's, and **reads miss their bar by far.** Their p99 sat at 94 ms in most spans, which is Boston's round trip to Europe and not the time of a disk. Boston's own p99 was 172 ms.
We infer that its secondary was passing over its own primary, and we do not know why.

With 600,000 files, a tenth of the caches and a load of a fifth, on a crowded machine, two runs carried the load, and their audits ended with the page cache still being dropped twice a second.
The killed primary voted 2.9 and 2.2 s after its restart. Before the kill, reads' p99 over spans of 5 s was 28 to 53 ms in the first run, and 7 to 17 ms in the second, which had the final code and a quieter machine.

### On separate machines, at the full load

With each server held to 2 GiB by a control group, the bar is missed by far: saves' p99 was 68 times that of 100,000 files, and reads' 31 times. We had expected the disk to be the limit. The machines spent under 2% of their time waiting for it:
a cold primary took twice the processor time of a warm one, and that filled a machine of 4 cores. The primary's own memory, 1.3 to 1.6 GB, left little for the page cache. A smaller heap and a cheaper collector are the next things to try.

## What still waits for the device

- Reconciliation and the scrub read on the chunks part's own thread, which also takes in uploads.
- A member that copies a state looks for its chunks, and for some of its nodes, on the thread that serves reads.
- Operations other than those on files and rights, such as a split, are not prefetched.
- Lookups run in the order of their arrival, and not by account. A flood of cold reads delays others' cold reads by up to 4,096 lookups.

## A second reading

Another model then read the change for loss of data: the collector's thread, the index's buffered batches, the log's padding, and reads that refuse to wait. None of those was found to lose any.

- **An older fault.** The collector evicted dead nodes when a round began. A reader of an old state could cache them again, and they then outlived their segment. A copy takes any node that it
  can read for stored, so after a recovery that went back it could have checkpointed a state with holes. Deleting a segment now evicts its nodes
  (`a_node_that_was_read_in_its_grace_leaves_the_cache_with_its_segment`).
- **Two tests had become races.** They checked what the collector spares without waiting for its thread. They now wait.
- **Mended later.** The collector may be eight checkpoints behind, and was called off only when the first state after such a recovery was checkpointed. Until then it could delete a node that the copy
  had just found on disk. A copy now gives the store its epoch chain first, and the collector deletes nothing for a checkpoint that this chain has dropped (`a_state_that_a_recovery_dropped_frees_no_node_under_a_copy`).

## The design in short

A map may be far larger than memory. While the disk is slow to answer, other threads first make a dry run of each request's and block's lookups, side by side. That only fills the caches, so it decides nothing (`machine/src/prefetch.rs`).
