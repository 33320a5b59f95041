# One budget for memory

**Decided:** `memory_bytes` is a limit on resident memory, for both roles. Shares bound each kind of work, a thread gives the caches what is left, and a server under 256 MiB uses the C library's allocator.
**Status:** holds, with the gaps in the last section. **Code:** `server/src/{memory,governor,heap}.rs`, `store/src/memory.rs`, `store/src/nodes/{places,run}.rs`, `lab/soak.py`.

**The problem.** With `memory_bytes` of 128 MiB, a primary reached 399 MiB in an hour, and a secondary of 100 MB reached 137 MiB: see [K73](bugs/K73.md).
All figures below are single runs on a machine of 32 cores whose load average was 100 to 600. They count memory, and say nothing about speed.

## What the memory was

We ran that soak at five times its rate for eight minutes, at 9ac4fb50. The machine could not carry it, so it was also an overload. A second cluster ran beside it with mimalloc's own heap sampler
(`MIMALLOC_PROFILE`), without huge pages, and with freed pages returned at once.

| resident MiB, the mean of four | primary, minute 1 | minute 8 | secondary, minute 1 | minute 8 |
|---|---|---|---|---|
| as shipped | 304 | 445 | 114 | 152 |
| no huge pages, pages returned at once | 184 | 218 | 100 | 106 |
| of which live blocks, on one server | | 91 | | 26 |

The program's own pages are 25 MiB. So even then the allocator kept 100 MiB of a primary, and 55 of a secondary. The live blocks of a primary in minute 2 were these:

| | MiB |
|---|---|
| new nodes, and those of them that stayed in the cache | 31 |
| nodes and content that were read into the caches | 35 |
| the index | 12 |
| a reconciliation's marks, a filter of 16 MiB that a few hundred thousand chunks touch all of | 11 |
| final blocks, which were 21 MiB in a preload | 5 |
| the nodes' places | 5 |

The two tables that grow with the files were thus a small part at this size, and the allocator the largest.

## The allocator

| one primary and one secondary of 128 MiB, in a preload, with all the other changes | primary's peak | secondary |
|---|---|---|
| mimalloc, no huge pages, purged whenever the server is near its limit | 145 | 81 |
| that, with `page_reclaim_on_free = -1` and `page_full_retain = 0` | 135 | 81 |
| **glibc with two arenas** | 98 | 63 |
| glibc with one arena | 96 | 61 |

**A wrong guess:** we first took the waste for huge pages and a late purge, and expected shrinking the caches to do the rest. With the caches at their floor the primary had 44 MiB live and 111 MiB of heap resident.
Its page tables showed many of mimalloc's pages of 512 KiB, of which each thread keeps one for each size from 10 to 80 KiB. Content comes in every size, and crosses half of 24 threads. Only the owning thread can give such a page up.

glibc merges free blocks of any size, and `malloc_trim` works from any thread. An [earlier trial](what-the-load-costs.md) found it to take 1.09 cores against 0.84, so it is used only under 256 MiB. A larger server pays one load of a flag for each allocation.
Two arenas cost 2 MiB more than one, and halve the contention. jemalloc for all servers would do both jobs with one allocator, and [was as fast](work-that-fills-the-machine.md). We did not try it here, since it would have changed every timing that others were taking.

## Shares, and what is left

Fixed shares that add up to the limit would leave most memory unused, since queues are empty nearly always. And no share can cover threads or fragments. So a primary's shares still add up to more than its limit, and are
as before at 1 GiB. Below that, 64 MiB is set aside first. Final blocks, the buffers for frames, the queues to the disk, a reconciliation's marks and list, and the updates between checkpoints now follow the budget, where they were constants.

A thread reads resident memory 20 times a second. Above seven eighths of the limit it has the allocator return free pages, and takes any excess from the two caches. We chose the kernel's count over an allocator that counts,
which would cost every allocation an atomic add and would miss what the allocator keeps.

That makes resident memory flat by construction until the caches are empty. So the soak also judges memory without the caches, on the servers that no fault restarts.

## The places of nodes

| option | why not |
|---|---|
| in the LSM index | [It was taken out of there](the-map-on-disk.md) for its cost, and it would be a change of format. |
| a hash table in a file | Every new node would dirty a page of 4 KiB. |
| a sorted table beside each segment | A lookup would search every segment, or need a filter for each in memory. |
| **sorted runs in scratch files** | A lookup may take a read for each run, of which there are one to three. |

The runs have no name and are made at each start from the tables, which a start read anyway. So there is no migration and nothing for a power cut to tear. A place takes 0.19 bytes of memory, where it took 30.
At the default budget the first million places stay in memory, so a server with less than about 3 GB of map never spills.

The list of a secondary's cached chunks is instead bounded by count. Its entries change on every read, and losing one costs only a fetch. It became a B-tree, because a hash table holds its old and new arrays while it grows.

## What the first runs showed

| run, with 128 MiB unless it says otherwise | before | change | after |
|---|---|---|---|
| a soak of 10 minutes at three times the rate, starved of cores | A wiped primary reached 201 MiB while it copied. | Blocks that wait to be executed follow the budget, and checkpoints may be smaller. | 114 MiB at most, in a lighter soak: 8 minutes at twice the rate, with 10,000 and 100,000 files |
| 4,800 saves a second, on free cores | primaries 195 MiB, secondaries 95 | A small server's checkpoint is paced over less than 2 s. | 153 and 79. [K73](bugs/K73.md) has the rest. |
| a million files at 1 GiB, cold | The first 10 s stalled, with waits of 4 to 8 s. We think that the caches had been emptied, since mimalloc returns few of their pages. | From 256 MiB up they keep a fifth of the budget. | no stall |

That last run is `many-files.toml` at a quarter of its load for 20 s, on 16 cores, with the page cache dropped every 2 s. Each column is one run, and the disk was shared.

| | 100,000 files | a million | a million, at 9ac4fb50 |
|---|---|---|---|
| p99 of saves | 150 ms | 154 ms | 155 ms |
| p99 of reads | 8.7 ms | 14.7 ms | 16.5 ms |
| the largest primary | 364 MB | 1,025 MB | 1,026 MB |

In the middle run the preload fell from 20,000 to 7,000 saves a second for 25 s, and we did not find out why. Ten million files were not run, for lack of disk. A model at one eighth (`lab/many-files.sh OUT 8`) was
starved of cores, and we stopped it at 476,000 files, with primaries at 120 to 130 MiB.

## Two hours

`lab/soak.py 120` ran once on a release build of 2972340d, with every server at 128 MiB, on a crowded machine. Both audits passed.

| files at first | the highest peak | the steepest rise from the third half hour to the fourth |
|---|---|---|
| 20,000 | 128 MiB | 3.3 MiB |
| 200,000 | 137 MiB | 2.2 MiB |

That passes the script, which allows 3.8 MiB and judges the servers that no fault restarts. Primaries are flat from minute 15. Secondaries creep toward the 112 MiB at which free pages are returned, and none passed that.
A run of 100 minutes on an earlier build had failed, with 145 MiB and a rise of 6.6. We changed nothing for that, so the margin is thin.

## Not bounded

- The index's filters take 2.5 bytes for each chunk, and a round of the map's collector 8 bytes for each live node. The caches give way to them, so 128 MiB suffices for about ten million files, by arithmetic.
- A ring's 96 MiB of requests and a leader's 128 MiB of blocks are still constants, and a primary decodes any frame: see [G2](bugs/G2.md).
- A secondary followed on while its checkpoint was late, until [K116-memory](bugs/K116-memory.md).

## Beside the protocol's rules

The protocol leaves out these reasons and details, which still hold.

- **X5.** The nodes of updates that no checkpoint has stored are only in memory. So their number follows `memory_bytes`: 163,840 by default, and at most 400,000. In a large map each takes more, so the bound is also half of that memory, at the size of the last checkpoint's updates.
