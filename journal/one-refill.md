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

The last row may be a loss. It compares a release build with a development build under another load, which also took five times as long to save the files. It needs a quiet machine.
The sources there read 2.2 bytes for each that they sent, since a read takes the gaps between small chunks too.

## Wrong guesses

We first let a reconciliation walk large files as fast as its thread allowed. Every test passed, but a planted bug showed that the test of a long pass no longer had one. Another showed that a ported test lost chunks and not denials.
