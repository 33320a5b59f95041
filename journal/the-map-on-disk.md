# The map on disk

**Decided:** the map's nodes are appended to files of their own for each ring, and a collector copies out the files that are mostly dead.
**Status:** holds. The last section's verdict does not: Keel now [prefetches while the disk is cold](a-map-larger-than-memory.md). **Code:** `store/src/nodes/`.

The map's nodes were values in fjall, by hash. Each checkpoint wrote its new nodes, and a list of those that it had replaced, to be
deleted two minutes later. Nobody had tried that past 100,000 files.

## What broke

We preloaded one ring with tiny files (f542560), and read each primary's bytes written from the kernel. The machine was crowded, so only
the counts mean anything. We stopped at 1.8 million.

| bytes written for each save, everything included | in fjall (f542560) | in segments (6f67675 and later) |
|---|---|---|
| on the way to 1.1 million files | 5.3 kB | 2.5 kB |
| 1.2 to 1.8 million | 9.0 kB | |
| 3 to 4 million | | 3.1 kB |
| 8.3 to 9.8 million | | 3.3 kB |

A save replaces 2 to 3 kB of nodes, so most of the 9 kB was the tree of keys and its value files being rewritten. Hashes are random,
and every compaction overlaps everything. The lists leaked too: a checkpoint that differed in over 200,000 nodes made none, and nothing
listed what the middle rounds of a copy had fetched.

## The options

Only the last was built.

| | why not |
|---|---|
| our own files, with the places in fjall | an insert and a delete for each node, at random keys, which is much of the cost |
| key nodes by serial, so that keys come in order | a parent must then name its children's serials, and every proof grows |
| keep a child's place in its parent | moving a node rewrites its path, and a copy asks for nodes by hash alone |
| **append-only segments, with every place in memory** | memory and the time to start grow with the files |

We accept that last cost, against our own rule. A place is 20 bytes in a B-tree, so we expect about 100 MB for ten million files, dead
nodes included. A ring that is ten times that should have been split. A start reads a table for each segment, and no nodes.

## Collecting without lists

Each time a ring's files have grown by a quarter, we walk the branches of its checkpoint, which names every leaf without reading it.
A segment under 40% live is copied out, and deleted after the grace. Nothing is recorded, so nothing can leak, and a crash only repeats work.
A copy under way is safe because its nodes are younger than our root. A test caught the first draft counting those as settled, which put
off the next round until the ring had grown again.

## What we got wrong

- **That this would cut the writes at peak.** With `peak.toml`'s updates alone, in a cluster's first minute, checkpoints and compaction wrote
  17.5 kB an update over all 24 servers before, and 13.8 after: 1.15 kB on each member. fjall had hardly begun to compact by then. The writes are now
  synced in pieces of 512 KiB, 25 ms apart. We did not measure what that does for votes.
- **That gentle writes are free.** The collector ran between checkpoints, at its own slow pace. At 15,000 saves a second and ten million files a
  primary reached 2.8 GiB, and we think that the nodes waiting for the next checkpoint were most of it. Each now has 2 s, and 40,000 updates
  cut a period short (b9f9cd3). A run to three million then peaked at 1.45 GiB, against 1.2 before, though it also ran 40% faster. So the cause is not proven.
- **That one read for each cold node is cheap enough.** It is while the kernel has the files. Without that, three million files did not carry
  5,000 updates a second. `docs/scaling.md` at 2972340d has the figures, and this is still open.

## What holds the memory

We sampled a primary's heap, one allocation in each MiB, at 950,000 files of a preload in random order. It had 542 MiB alive and 759 resident.

| | MiB on a primary | on a secondary |
|---|---|---|
| map nodes: in the cache, whose limit is 192, or waiting for a checkpoint | 369 | 225 |
| decoded requests and blocks, which we take for the 32 MiB of recent blocks that are kept for children | 91 | 104 |
| the index's write buffer and cache | 34 | |

So it is the waiting nodes that follow the rate. A secondary checkpointed by the clock alone, every 10 to 20 s, and did not wait for the last one
to be stored. Now 20,000 updates cut the wait short, and one is stored at a time (67d0e9f). It then stayed near 600 MiB up to 1.3 million files, but
the machine was crowded and the rate under 8,000 a second, so that proves little.

A primary still has no hard bound. Its checkpoints share a thread with the collector and the index, and nothing slows the ring while they are late.
That is our best guess for the 2.8 GiB, and we have not caught it in the act. The allocator is the lesser part: secondaries without huge pages took 6 to 10% less.

## Getting to ten million

A preload in random order takes a quarter of an hour, and one secondary audits some 20,000 versions a second. So the lab can now preload in
the order of the names, and audits a large project from every site (e299d86). We expected 400 to 500 s for the preload. It began at 30,000 saves a second, fell to
13,000 after three minutes for a reason that we have not found, and took 610 s. The audit ran at 80,000 reads a second and ended at 15,000, presumably when only
the farthest site's share was left. Our time limit cut off its last few seconds. Such a preload is kinder to memory than a real flood, and
`docs/scaling.md` at 2972340d gives both.

## Reading ahead: built, and not kept

"Read a cold map ahead of the parts, on other threads" (aff35dd) looks up each arriving request's file on 16 threads, in the
ring's last checkpoint, which has every node that is only on disk. Nobody waits for them. They start only when over 200 reads of nodes in a second have been slow.

We tried 200,000 files with 8 MiB of cached nodes, at half of `many-files.toml`'s load, and emptied the page cache of the map five times a second.

| four pairs of runs, in ms | saves' median: with, without | reads' median: with, without |
|---|---|---|
| 1 | 5,923; 19,284 | 292; 6,906 |
| 2 | 9,840; 142 | 624; 8.5 |
| 3 | 155; 230 | 21; 23 |
| 4 | no answer; 25,763 | 1,189; 4,098 |

The machine's load average was between 50 and 410, and that decided more than the change did. No run carried its load, and all kept every promise.
With no gain shown, it stays out. It needs a quiet machine, and it reads ahead neither content nor the log that a restart replays.
