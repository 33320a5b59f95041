# Building large states

**Decided:** the lab writes an aged project straight into a stopped cluster's stores, and gives each member a copy on XFS.
**Status:** holds. 100 million files take 436 s, and the target is 300. **Code:** `lab/src/aged/`, and `lab/size.sh` at the top of the repository.

**The problem.** Keel's figures were for about 40,000 files, and its target is 300 million. A ring saves some 10,000 a second, so 100 million take three hours.
A first trial wrote 50 million offline in 168 s, but it was too kind to measure with. Its members shared one page cache, its map was young and in order,
its files shared 200,000 chunks, and the cluster needed a recovery to start.

## The choices

| need | chosen | not chosen |
|---|---|---|
| a page cache for each member | One XFS image on a loop device with direct IO. A copy there shares its blocks, and has pages of its own. | Hard links share the pages. A loop device and an overlay for each member take more mounts, and a file is copied whole when it is opened to write. Not built. |
| age | Each stripe of 131,072 files is hashed twice, before and after its rewrites and deletes. Both maps' nodes are stored, in the order of their hashes. | Real execution needs a signed request for each file. A builder that writes nodes itself could use every core, but is a second copy of the map's format. Neither was built. |
| distinct chunks | For the first 20 million files, which is one primary's share. | For all: at 3 µs a chunk on one thread, that alone would take the five minutes. |
| vote logs that match | Each log's records of that ring are replaced by a lock and a vote state for the new header (`log_after_voting`). | A recovery, whose walk held up checkpoints for minutes. |

Files go in at random within runs of 8,192, so that leaves are about as full as a random order leaves them. The ledger is counted by hand, and a test compares it with that of the same project made by real saves.
Versions are dated an hour back, since members challenge each other only for old ones.

The member with the newest checkpoints is the one that is copied. The others' logs then reach back far enough for the rings that were not touched.

## What it takes

One run of a release build, on an idle machine of 32 cores, with a ring of four:

| 100 million files | s |
|---|---|
| the map, with the content beside it | 355 or so |
| the store's collector, which walks the map once before the store will close, and the copies | 40 |
| from the servers' start to the first save | 39 |
| **in all** | **436** |

The disk then held 41 GiB of nodes, which is 385 bytes a version, and 5 GiB of content and index. The forge kept under 4 GiB of memory whenever we looked.

**The limit is two threads.** The one that edits the map worked for 298 s, and the store's writer of nodes for 287 s. The writer decodes and hashes each node again. Both would have to halve.
Subtrees could be built side by side if the map could graft one, and `Write::Nodes` could take nodes that are decoded already. Neither serves the product, so we left them.
Five rings of 20 million, which is how such a project would really lie, could be built at once with neither change, but `forge` takes one ring.

**Wrong guesses.**

- We expected the editor to take 1.5 to 2 µs a file in a release build. It took 3.
- Chunks were first written in the order of their files. The store's writer then took 8 µs each, mostly in searches of sorted tables, and a million files took 15 s. In the order of their hashes it takes 3 to 4, and two million files took 17 s. Both were on a busy machine.

## The calibration

**It has not been shown to agree within 20%.** Both tries had a million files, a development build, and eight cores of a machine whose load average was between 50 and 310.
The load is 20 s of random reads and 40 s of random saves, at 1,000 a second, from an empty page cache. Each member had 384 MiB, and 480 with its page cache.

| for each call, on four members together | forged | loaded | forged over loaded |
|---|---|---|---|
| read calls | 62.5 | 40.6 | 1.54 |
| bytes read from the device | 41,716 | 37,932 | 1.10 |
| bytes written | 20,989 | 15,781 | 1.33 |
| saves made, of 40,000 | 38,655 | 25,852 | |

The loaded ring was starved of processor time, so it took fewer saves, and they cost more than reads. That would move all three ratios up, and we do not know by how much. The row now refuses to judge unless both loads were carried.
In the first try, with 256 MiB, a member of the loaded ring was killed for its memory, which voided the counts. Its map took 704 MiB just after the load, against the forged one's 419. The packs and the index were within a twentieth.

The next step is `lab/size.sh 5000000 calibration` on an idle machine, with `LIMIT_S` at 1200, since each side first waits for its members' check of their content.
If the forged side still makes more read calls, suspect its collector: a loaded ring has just made a round, and may not be at the same point of its cycle.

## What it does not imitate

- A real map's segments differ in how much of them is dead, so its collector always has some to copy out. Here all are alike, and at first none is due.
- The nodes' serial numbers rise with the paths, and neighbours lie in the same few segments. The chunks' index is one sorted run.
- The members' disks are the same block for block, and are one device. A sync through the loop device took 1.2 ms, against 0.6 without it.
- Every file has 64 bytes, one author and one project, and there are no distances.

## The rows

Each row of `lab/size.sh` builds a state of its own, so that one's failure does not spoil the next. All have run with 30,000 files, on the busy machine. With 5 million and a limit of 40 s, the restart, `ls -r`, `du`, `sync` and the split
each ended at the limit, and said so. The split's project then showed 9.8 million files. 
Later, on eight cores and a disk in memory, 20 million files were built and saved in 108 s. The p99 of saves there was 2.9 times that with 100,000 files, and that of skewed reads 2.02 times. We have not looked for the cause.
[The replay's entry](replaying-from-disk.md#a-replay-within-its-memory) has the rows of 5 million.
