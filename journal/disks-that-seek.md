# Disks that seek

**Decided:** one thread makes all the background reads, in the disk's order, and rests twice as long as it works. Each pack has a table. The index keeps its filters in memory.
**Status:** holds. **Code:** `chunks/src/{aside,listing,scrub,reconcile}.rs`, `store/src/readers.rs`, `store/src/chunks/{table.rs,kept/}`, `store/src/index.rs`.

All figures are single runs on a crowded machine, with a development build against 59e05953's release build. Trust the counts more than the times. The slow disk is a control group's limit of 200 reads a second, with the page cache
dropped twice a second. It has no seek time and leaves writes free. No real spinning disk was tried.

## The problem

The scrub and the reconciliation ran on the thread that takes in uploads. Both went in the order of hashes, so each chunk and each version cost a random read. Challenges, and the chunks that peers ask for, were read there too.
After a restart with 30,000 files, 92% of a member's reads were on that thread.

| a save of 1 MB after a restart, ms | no limit: median | 200 reads a second: median | worst |
|---|---|---|---|
| 30,000 files, before | 55 | 488 | 1,608 |
| 30,000 files, after | 35 | 69 | 589 |
| 100,000 files, before | 169 | 4,151 | 5,566 |
| 100,000 files, after | 87 | 121 | 579 |

These rows have all the changes together. An earlier prototype, which only moved the reads and pinned the filters, had medians of about 100 ms and a worst of 1,052 to 1,424.

## Who bounds the share

The prototype had each task time its own reads and pause. The shares then add up, and every new task must remember to do it. Now the store has one thread for the class `Background`, so the bound is in one place,
and another reader waits behind one read at most. The machine hands it a closure that owns its inputs, through the existing prefetch action, so the simulator and the driver needed nothing new.

The machine still looks single chunks up in the index, which has no read that refuses to wait. With the filters in memory a new chunk costs no read. For old ones, the thread that reads an index chunk looks its children up first.
The collector of map nodes is outside the share. It reads one node at a time, and made 65% of the reads in the last row.

## The scrub

| at ten million files of 64 bytes, in 1,280 MiB | before | after |
|---|---|---|
| a scrubbed chunk: device reads | 1.00 | under 0.005 |
| its processor time, µs | 58 | 0.7 |
| a reconciled version: read calls past Keel's caches | 1.16 to 1.23 | 0.27 |
| its device reads | 0.62 cold, and 0.07 once the page cache had the whole index | 0.08 from cold |
| its processor time, µs | 34 to 67 | 9 |

`store/examples/grow.rs` makes the reads of a pass, and not its hashing. The 0.27 has the listing and the sweep, and counts a cold read twice, since the first call refuses to wait.
A file of several chunks still costs two reads for each index chunk.

Walking a pack's labels is not enough: a damaged label hides which chunk was there, and the index would go on listing it. We weighed a scan of the whole index for each gap, but a torn tail would repeat it every round.
So the table says what should be there. It is appended in sections as chunks are indexed, since a table written at a pack's close would hold 64 MB in memory for a pack of tiny chunks. The scrub writes the tables of old packs.

A table also rebuilds a lost index. It still lists discarded chunks, and copies that were dropped as damaged. Trusting it could point the index at a hole, and the compactor would then delete the good copy.
So the rebuild asks the file system for holes, and reads any chunk that has one or would replace another copy.

The read-back for a leaver is a scrub of that ring's projects, followed by a reconciliation. Survivors with 618 MB read 950 MB, of which the ordinary scrub explains the excess, by its rate.

## The reconciliation

| option | why not |
|---|---|
| a Bloom filter of the kept chunks | a false positive hides a missing chunk, and a leaver deletes on that word |
| sort batches of needed chunks, and merge with the index | each batch of 256,000 touches nearly every block |
| all ids in memory | 48 bytes each |

We list the index once, and keep a salted fingerprint of 4 bytes for each chunk, in runs of 256 under their first id. A miss is looked up exactly.

## Memory

Nodes that wait for a checkpoint now come out of the cache's share, and a checkpoint comes when they fill a third of it. No checkpoint waits for the collector any more.

| saving at ten million files, store alone | most memory, MiB | µs a save | bytes of nodes written |
|---|---|---|---|
| 400,000 saves: before | 748 | 262 | 3,227 |
| with the charge and earlier checkpoints | 599 | 239 | 4,178 |
| 800,000 saves: before | 802 | 282 | 3,525 |
| also with half the index's cache, and no wait for the collector | 620 | 294 | 4,514 |

That is 0.77 times, where we aimed at 0.65. A shorter run, with the allocator set to purge at once and use no huge pages, took 503 MiB. We did not separate the setting from the length. No whole cluster was run at this size.

## Wrong guesses

- Pinning filters looked free. But the library leaves ingested tables unpinned until it next opens, and each lookup then reads a filter of a megabyte. A save took 1,371 µs in the run after the conversion. The index now opens twice.
  The conversion of 1 GB took 21 to 51 s.
- We expected copies and repeated hashing in the store. For large files a member hashes once, and the kernel copies once: 0.47 and 0.81 s a GB on those two threads, against 0.62 and 0.71 before. We removed a copy for chunks of
  64 to 256 KiB and one in direct reads, and can show no gain. Direct writes might save half a second a GB, but a fresh file would then be read from the device. They were not tried.
