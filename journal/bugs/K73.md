# K73: memory grows under a steady load, and takes a small secondary past its limit

**State:** fixed

## How it showed

Under `keel demo -- churn 4000 32 40 30`, each member gained about 50 MiB in 25 minutes, and had not levelled off: see [K67](K67.md).

A heavier load then ran for 67 minutes, at b440e34e, and **broke P41.** Four primaries with `memory_bytes` of 128 MiB, and four secondaries with 100 MB, shared two cores with their users. These offered 500 small saves and 850 reads a second.
Three saves in five went to 20,000 files that keep every version, and the rest were `churn 4000 1 200 66`. There was no fault and no liar. These are resident MiB, and the secondaries' limit is 95:

| minute | 2 | 6 | 17 | 26 | 35 | 47 | 57 | 67 |
|---|---|---|---|---|---|---|---|---|
| secondaries | 76 to 83 | 97 to 101 | 116 to 123 | 151 to 162 | 175 to 183 | 178 to 186 | 188 to 202 | 207 to 212 |
| primaries | 201 to 205 | 244 to 247 | 287 to 296 | 386 to 397 | 414 to 432 | 411 to 429 | 433 to 462 | 494 to 506 |

Every secondary had passed its limit by minute 6, long before any operation went unanswered, so the allowance for overload does not cover it. From minute 25 on the two cores no longer carried the load, and 7% of the lab's 1.2 million saves got no answer.
So the later figures include an overload. Neither role had levelled off. No limit is promised for a primary. The run was stopped before its audit.

## Cause

### Secondaries

One secondary's heap was sampled by call stack in a second run, of 7 minutes. In the long run, the allocator's own records of its pages were read. Three things are in no share of `memory_bytes` (`server/src/memory.rs`):

| | in minute 7 | in minute 67 | bound |
|---|---|---|---|
| the place of every node on disk (`store/src/nodes/archive.rs`) | 10 MiB, for 290,000 nodes | about 18 MiB, for 580,000 | none: it grows with the rings' files and versions, as [was decided](../the-map-on-disk.md) |
| the table of the chunks that are cached on disk (`store/src/chunks/cache.rs`) | under 1 MiB | 17 MiB | one entry for each 4 KiB of `cache_bytes`, which is 2.6 million by default |
| resident memory that holds no live block | about 60 MiB, beside a heap of 40 | about 105 MiB, beside a heap of 81 | none known |

The figures of minute 67 are by the sizes of blocks, and not by call stack. The program's own pages add 21 MiB.

### Primaries

In the heavier run, one primary's heap was 182 MiB in minute 32, 165 in minute 64 and 136 in minute 67. So its heap did not grow in the second half, and what the allocator kept did. The rest of this part is about the earlier runs.

The index was still filling the memory that it is given. We found no leak. Three runs were made on a crowded machine, with an allocator that counted the live heap and sampled it by call stack. The figures are one member's, in MiB.

| run | minutes | live heap | resident | what grew |
|---|---|---|---|---|
| the same load | 5 to 27 | 33 to 69 | 150 to 199 | the index's table in memory by 32, and its cache by 2 |
| 600 saves of 1 KiB a second | 15 to 27 | 142 to 158 | 363 to 375 | the index's cache by 20, to 44 of its 48 |
| that, with `memory_bytes` of 128 MiB | 4 to 12 | 66 to 59 | 219 to 262 | nothing by more than about 2 |

Each overwrite adds entries to the table, even if the number of files stays the same. It is written to the disk at 24 MiB by the library's count, and takes about twice that. The first run had not reached that.
In the second, which made a million saves, it did so every few minutes, and the heap fell each time. In the third both bounds are an eighth as large, and the heap stayed between 53 and 68 MiB.

Resident memory was two to four times the live heap. In the last two runs it rose in steps of 30 to 70 MiB, with minutes of no growth between, while the heap did not. We take that for memory that the allocator keeps after a peak,
mostly in huge pages, but have not shown it, nor where it ends.

The first load was later run for 62 minutes, at 1b8e42a7, and **it levels off.** A second cluster ran beside it with the allocator's huge pages switched off. Neither failed a save. These are the four members' resident MiB:

| minute | 5 | 33 | 37 | 53 | 57 | 61 |
|---|---|---|---|---|---|---|
| as shipped | 131 to 139 | 186 to 196 | 188 to 196 | 197 to 210 | 191 to 204 | 194 to 205 |
| without huge pages | 81 to 89 | 130 to 140 | 115 to 136 | 143 to 155 | 121 to 135 | 126 to 146 |

Without huge pages, each member's memory fell twice by about 20 MiB, as it would when the index writes its table out. Huge pages add 50 to 70 MiB. No server has run for a day.

Nine saves of the second run got no answer. The errors that we read name overloaded members, as in [K67](K67.md).

## Fix

See [one budget for memory](../one-budget-for-memory.md). Having the allocator give freed memory back at once (`MIMALLOC_PURGE_DELAY=0`) was tried first. A secondary then took 82 MB after 98,000 saves, against 119 MB after 115,000, and was still growing.

The earlier runs also showed [K73a](K73a.md).

## Cost

A server under 256 MiB uses a slower allocator, and a small secondary caches fewer small chunks.

## Tests

`small_secondaries_keep_to_their_memory_through_170_000_saves` in `lab/tests/processes/memory.rs` has the load of the script that showed the bug. `lab/soak.py` runs for hours. `audit/promise-check/crowded.py` judges primaries.

## Busy primaries

With that load, primaries of 128 MiB still reached 148 to 153 MiB, and 182 in `crowded.py`. We had suspected the nodes that wait for a checkpoint. They were not the cause.
These are the live blocks of one primary in each load, in MiB, by jemalloc's sampler:

| | that load | the fill of `crowded.py` | its share |
|---|---|---|---|
| decoded blocks | 25 | 34 | 13 |
| the map's nodes, cached or waiting | 26 | 13 | |
| the verifier's cache, as allocated | 8 | 7 | none |

The reads part counted a recent block by its encoding, and allowed for twice that in memory. A small save takes four times: an entry is large, and one label gets a tree's node with room for eleven.
Consensus had its own, better estimate. Both now use `Block::memory_bytes`. The verifier's cache follows the budget, and a small server unmaps the code that it ran only to start.

| the largest primary, in MiB; the bar is 141 | before | after |
|---|---|---|
| that load | 146, optimised | 133, in a development build |
| the fill of `crowded.py` alone | 157 | 115 |
| `crowded.py overload`, seed 1 | 182 on record | 123 |

Each is one run, on a crowded machine. The margin of the first is thin. One more run of it had about two cores: its primaries took 102 MiB, and 9,310 reads of its audit timed out. We did not run the old build so starved.

**Cost.** A server keeps about half as many recent blocks for its children, and a primary a quarter as many where its share is the bound.
