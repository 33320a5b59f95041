# What a saved gigabyte costs

**Decided:** a pushed chunk is the last field of its message, so its frame does not copy it. Nothing else was cheap, and both targets are missed.
**Status:** holds. **Code:** `Transfer::Push` in `wire/src/chunks.rs`.

The targets were 0.5 of SeaweedFS's processor time for files of 64 MB, and 0.8 for files of 100 kB. Both stores keep seven copies, here in memory, and are used through S3. SeaweedFS has no TLS, signs nothing and does not sync.

Seconds for each GB, in three runs of each build in turn, with each store on 16 cores of a machine with no other work. The builds are releases without link-time optimisation. The host took cores away in both second runs.

| | before | after | SeaweedFS, beside the later | ratio before | ratio after |
|---|---|---|---|---|---|
| 64 MB | 41, 46, 36 | 36, 50, 38 | 50, 50, 46 | 0.87, 0.90, 0.74 | 0.72, 0.99, 0.83 |
| the busiest member's `chunks` thread | 1.37, 1.35, 1.21 | 0.71, 0.97, 0.72 | | | |
| 100 kB | 108, 165, 121 | 120, 153, 121 | 124, 154, 125 | 0.94, 1.11, 1.02 | 0.97, 0.99, 0.97 |
| that thread | 2.78, 3.91, 2.92 | 2.43, 3.08, 2.45 | | | |

The thread that made the copy gains in every run, and the total does not show it. One run of the earlier code with link-time optimisation, on another and crowded machine, gave 0.69 and 0.87.

## Where the time goes

The members take four fifths, and the gateway nearly all the rest. These shares are from a profile on the crowded machine.

| share of the members' time | 64 MB | 100 kB |
|---|---|---|
| the threads that send and receive chunks | 53% | 19% |
| the loop: votes, receipts and replies | 7% | 45% |
| writing packs | 24% | 11% |
| the chunks part, with its one hash | 14% | 18% |

- **At 64 MB,** most is the kernel's: sockets, and new pages. Copies in the network's threads are 5%, BLAKE3 4% and AES-GCM 3%. MD5, which S3 needs, is a quarter of the gateway.
  The target needs two fifths off the whole, so removing every copy would not reach it.
- **At 100 kB,** with 16 saves at once, little is batched. Each member signs a receipt and checks a quorum of them. Signatures are about a tenth, and so are switches of threads. No other function has over 2%.

| not done | the most that it could gain, of the members' time |
|---|---|
| decode a chunk as a slice of its frame | under 5%, and a small slice would keep a large frame outside the budget |
| advance only the requests for receipts whose chunk has come | about 3% at 100 kB |

## A misleading profile

A fifth of the members' time at 64 MB was page faults. Much of that was the kernel reclaiming and compacting, since the machine's memory was nearly full. On the idle machine the kernel's share of all the time was 37%, and not 65%.
So the shares above overstate the kernel, and we have no profile from the idle machine.
