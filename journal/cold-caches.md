# What a secondary costs: cold caches

**Decided:** a server's loop reuses the memory that it freed last, a map node is loaded at once, rights are remembered, a busy secondary joins pushes, and one that is short of cores rests longer.
**Status:** holds. A secondary costs about 0.7 of what it did, and the aim was under half. **Code:** `server/src/allocator.rs`, `proof/src/map/node.rs`, `proof/src/state/known_rights.rs`, `reads/src/mirror/gathering.rs`, `machine/src/inbound/pace.rs`.

Every figure is one run of 5 or 6 s of `peak.toml`, with 6,000 files unless it is the whole peak. Waits are the median/p99 in ms, and those of saves are their excess.
"Side by side" means two clusters at 0.3 of the peak, at the same time on the same crowded cores, so that both meet the same noise. We trust no difference under about 4% there.

## The problem

At 0.44 of the peak the secondaries took 2.75 of the servers' 8 cores, or 112 µs a read. With warm caches a read takes 12 µs, and replaying a save 16.

| percent of a secondary, at 0.3 of the peak | before: 2.5 cores | after: 1.8 |
|---|---|---|
| pushes: the certificate; executing; hashing | 7; 10; 7 | 6; 8; 6 |
| answering reads | 17 | 14 |
| writing to sockets | 16 | 15 |
| reading, decoding and admitting, outside the kernel | 11 | 12 |
| resting until the tick | 5 | 3 |

No function had over 6%. The cause is common to them all. A miss of the processor's cache takes 150 to 300 ns on these machines, and 24 servers share the caches, so each pass finds them empty.
A read's 112 µs are about 500 misses, one after the other. **A pass costs about 125 µs whatever it holds:** 4,000 fewer passes a second saved half a core.

The roofline also assumed that a fifth of reads are pulled from the member. We replayed two runs' reads through the cache's policy:

| share of reads with content that miss | 0.55 of the peak, 4.7 MB of cache | the peak, 31 MB |
|---|---|---|
| as it is | 0.50 | 0.39 |
| if a replaced version were dropped at once | 0.46 | 0.35 |
| and nothing over 16 KiB were kept | 0.40 | 0.34 |
| with no limit on the cache | 0.28 | 0.30 |

A secondary has five clients there, so a write seldom carries more than two answers. With the measured prices of a write, a waking, a pull and a replay, we estimate the floor for this load at 45 to 50 µs a read.

## What each change gains

| change | secondaries' cores, side by side | its share of their profile | kept |
|---|---|---|---|
| Reuse the memory freed last | 2.69 to 2.45; primaries 4.02 to 3.71 | the allocator's two main functions: 5.5% to about 2 | yes |
| jemalloc, with huge pages | 2.43 to 2.47 | | no |
| Load a node's keys and children at once | 2.29 to 2.25, which is noise | searching nodes: 8.4% to 6.4 | yes |
| Remember rights | not run alone | a read's right: 4.6% to 0.9. A replayed save's was 2.3, and fell under 1 | yes |
| Join pushes | not run alone | pushes: 29% to 24, with keys that are decompressed once, and at 0.44 in place of 0.3 | yes |
| Push every 100 ms in place of 50 | 2.37 to 2.25 | | no: the median spread nearly doubles |
| A tick of 8 ms | 2.45 to 1.94; plain reads' median 5.6 to 10.8 | | only when cores are short |
| No copy of a small file into its frame | not run alone | making frames: 2.1% to 1.1, and encrypting rose by 0.2 | yes |
| mimalloc never gives memory back | | page faults: 2.7% to 3.2. They are a heap that grows | no |
| **all that was kept, and the same day's work on execution and signatures** | **2.51 to 1.78** | | |

On an idle machine we then switched the first, the third and the fifth off in turn, twice each, at 0.435 of the peak on 8 cores. Secondaries took 2.50 to 2.64 cores every time, and the host took cores away in half of those runs.
**So no gain of these three is confirmed there.** A secondary spends what it saves on more passes, since its tick shortens: with the rights remembered it still took 2.56 cores, at 9,000 runs a second in place of 7,000.

### Joining pushes

Seven of a ring's eight followers are away from its home, and get about six reads between two pushes. Slower pushes would delay every save. Instead the secondary keeps the pushes, and looks through their keys for each read.
It executes them when a read is of a changed file, or is fresh, or has a higher floor, and otherwise after 250 ms or 80 small saves. Only saves and deletes are gathered, so no right is stale.

The spread's p99 was 164 to 202 ms with it, and 180 and 197 without. A read of an unchanged file may show a header that is up to 250 ms older than before, and a forged push is found that much later. It is never served.
An idle secondary does not gather, though at a twentieth of the peak pushes are a quarter of its cost.

### The longer rest, which went in, out and in again

A secondary's tick grows by the length of a pass for each 75 µs that it usually waits for a core, up to 8 ms. One with a core to itself is not affected.

The first version made things worse on an idle machine: at the peak, saves took 54/103 and 52/102 with it, and 50/112 and 44/84 without. We think that a primary's threads waited behind the longer passes.
Once those asked for short turns, we tried fixed ticks there again:

| | saves | secondaries' cores | plain reads' median |
|---|---|---|---|
| 0.548 of the peak on 8 cores, the usual tick | 48/103, 45/86, 28/54; the machine's first run 79/165 | 2.7 to 2.8 | 4.7 to 8.6 |
| at least 3 ms | 40/77, 41/83 | 2.7 | 6.2 |
| at least 6 ms | 34/69, 35/69 | 2.4 to 2.5 | 8.5 |
| the same, and a long turn from the scheduler | 23/44, 36/81 | 2.3 to 2.4 | 7.7, 8.7 |
| the peak on 16 cores, the usual tick | 38/70; the first run 53/110 | 5.0 to 5.1 | 6.0 |
| at least 5 ms | 34/63 | 4.8 | 7.2 |

So on full cores it trades 1 to 3 ms of a plain read for 4 to 10 ms of a save. The rule as it ships has not been timed on an idle machine. **The bar for plain reads at the peak, 2/15 ms, is missed with it and without.**

## A thousand processes

The run that had failed with no output failed three times more, in the preload: the catalog's members said that they were overloaded while 256 projects were created. No promise had been broken.
Every server executes the catalog's orders, and each order made a whole directory, of all servers and rings, even to enrol one user. That grows with the square of the cluster, and was 7% of a whole run with 336 processes.
Only an order that changes the layout makes one now. Two runs then kept every promise, with p99s of 69 and 52 ms. Admission was replaced between the two sets of runs, so the credit may be shared.

On a quiet day, 400 secondaries gave saves 7/16 ms, and a signer of 80 ms 134/159. Both kept every promise.

## A job's first reads

We guessed at a cold link. It was the member's pacer, which began at 12.5 MB/s, or 31 ms for each file of 390 kB. `first-reads.toml` answered 117 reads in its second, at 49/313 ms.
With the link's new scheduler it answers 934, at 6/43.

## Not built

- **Not checking a push's certificate.** It is 6%. A lying parent could then make honest secondaries serve forgeries, and their clients would shun them.
- **Reading at the member away from a ring's home.** Most of those reads are pulled from it anyway, and we estimate that this would save 8% of all servers' cores. But it moves work onto the loops that saves wait for, and gains only where all share cores.
- **A lower priority for secondaries,** for the same reason.
- **Keeping each saved chunk in the member's memory.** Reading it back is 2.5% of a primary. A copy in memory could hide a damaged one on the disk.

What is left, each 1 to 3% of a secondary: TLS reads 4 KiB at a time and copies each record twice; a server decodes every version of a listing that it only proves; a delegation is hashed twice for each read; pulls are kept in trees.
About 6% is the kernel waking a client on another core, which a real network would do elsewhere. In the clients, sleeping and waking are 15%, writes 12% and signatures 14%, and nothing was changed.
