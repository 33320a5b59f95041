# One refill

**Decided:** the chunks part fetches all the content that a member lacks, from every member at once. A state transfer lists its contents to that part, and waits.
**Status:** holds. **Code:** `chunks/src/refill/`, `chunks/src/{fetch,supply}.rs`, `reads/src/state_transfer/`.

## The problem

A state transfer had its own walker, window, messages and source, and used three members. A reconciliation had another set, and asked the nearest member for everything. Neither had a rate.
A copy asked for 8,192 nodes at once, and dropped a source that took 2 s.

## The options

- **Copy only the map, vote, and reconcile later.** It is the least code, but a member would vote with an empty disk.
- **Keep the reads part's engine.** Uploads need the other in any case, and the hashing would be on the thread that serves reads.
- **Keep the chunks part's fetcher,** with one walker for both callers. We chose this.

The fetcher's window now weighs chunks by size. A member with room gets the next run of chunks, so a slow one gets little, and a run is mostly contiguous in its packs. Requests stay one message a chunk, and the source gathers those that
have queued into one read. Unsynced bytes are bounded, since a refill now shares a pack writer with uploads.

A prototype narrowed the window of nodes whenever an answer took 250 ms, and so never widened for a source with a steady delay. We compare with that source's quickest answer.

## Measured

Single runs on a crowded machine, by the method of [disks that seek](disks-that-seek.md). The changes were not measured apart.

| | before | after |
|---|---|---|
| sources at 200 reads a second, 30,000 files | 237 MB in 68 s; 11 sources dropped | 98% of 270 MB in 6.5 s |
| device reads on each source meanwhile | 13,540 | 809 to 1,289 |
| the same, 100,000 files | no content after 90 s; 32 dropped (an earlier run) | 296 MB in 64 s; none dropped |
| disks in memory, 100,000 files and 1 GB | 3.4 s; 21 s if killed half way | 10.8 s; 9.1 s |

At 100,000 files the sources' index outgrows its cache, and each small chunk costs 0.7 reads. An index on an SSD should end that.

The last row compares a release build with a development build under another load, which also took five times as long to save the files.
The sources there read 2.2 bytes for each that they sent, since a read takes the gaps between small chunks too.

## The default rate

From fast disks, release builds took twice as long as before. The workload is `repair.toml` on `four-sites.toml`, with 30,000 files (1.6 GB), 24 s, and the data in memory.

The cause was mostly the default rate of 512 MB/s. A trace of the wiped member showed 77 MB arriving in every 150 ms, the limit closed in nearly every sample, and two of the three windows empty.
The old engine did have a rate: the same 512 MB/s, but for each source, so three gave 1.5 GB/s. The default is now 1.5 GB/s. One source may therefore give more than it did, and a read-back may go faster, within its third of the disk's time.

Three runs each, in turn, on a crowded machine:

| | the old engine | 512 MB/s | 1.5 GB/s |
|---|---|---|---|
| the copy, until its last ring ends, s | 2.8, 2.7, 1.9 | 4.4, 4.4, 4.2 | 3.1, 3.1, 3.5 |
| until its first ring ends, s | 2.6, 2.6, 1.9 | 1.6, 1.6, 1.4 | 1.4, 1.3, 1.7 |
| votes in all its rings after, s | 4.4, 4.2, 3.1 | 6.2, 6.2, 5.2 | 4.2, 4.0, 5.2 |
| small saves' p99 excess over the run, ms | 99, 103, 97 | 104, 101, 100 | 102, 101, 103 |

On an idle machine the old engine voted after 3.0, 3.1 and 2.9 s. The new default was not timed there, nor on slow disks, whose 40 MB/s is far below either rate.

The copy is still slower than the old engine's. Single traces show where the rest goes:

- With the receiver's rate at 4 GB/s the copy still took 3.1 s, and content came at about 0.85 GB/s. Unsynced bytes often passed their bound of 16 MiB, and the windows then ran empty. The bound protects receipts, so we left it.
- A round of over 2 s is followed by another, which takes 0.5 s.
- A member that has caught up asks for its new key only at the next `EPOCH_REPEAT`, up to 1 s later, with either engine. So the time until it votes moves in whole seconds. Asking at once was not tried.
- The nodes take 0.7 s, also when their window starts at its widest.

The background's share is no cause, since a transfer and its sources read in the class `Bulk`. Nor is the rest of idle rings: each ring took a new key about 0.2 s after the request.

## Wrong guesses

We first let a reconciliation walk large files as fast as its thread allowed. Every test passed, but a planted bug showed that the test of a long pass no longer had one. Another showed that a ported test lost chunks and not denials.
