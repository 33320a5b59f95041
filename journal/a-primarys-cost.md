# A primary's cost

**Decided:** a busy loop does small work itself, its tick grows slowly, and only a core to spare gets it helpers. Signers' keys are decompressed once, a change's nodes are hashed in the lanes of one vector, and a ring's next job waits behind the running one.
**Status:** holds. The targets for the peak's median, for one ring and for 32 primaries are missed. It replaces the threads of [one busy ring](one-busy-ring.md), and the constants of [one tick](one-tick.md).
**Code:** `machine/src/tick.rs`, `server/src/checks.rs`, `consensus/src/replica/offload.rs`, `proof/src/crypto/batch_verify.rs`, `proof/src/crypto/hash_many.rs`, `store/src/short_turns.rs`, `net/src/sockets/balance.rs`.

Waits are the median/p99 excess of small saves, in ms. **Each is one run of 4 s,** on a machine of 32 threads with AVX2 that ran nothing else, unless it says "crowded". Most runs traced their stages, which costs a little.
Runs of one setting differed by up to a fifth, and by a factor of two when the host took cores away. Compare only the rows of one table.

## The problem, against the roofline

With one loop, 8 cores held 0.27 of the peak, and the whole peak filled 16. The least work for a save is about 400 µs in its seven members together: one signature, 20 µs of execution and 6 KiB of content in each.
With its share of ticks and of fresh reads that is 2.7 cores at the peak. The primaries took 10.

| percent of the primaries, at 0.44 of the peak, crowded | |
|---|---|
| execution | 15 |
| the reads part | 15 |
| signatures, of which decompressing points is a third | 12 |
| the allocator and page faults, wherever they occur | 12 |
| socket calls | 10 |
| TLS and decoding | 7 |
| the store's writers and index | 8 |
| the scrub | 4 |
| waking threads | 4 |

No part was large, and each cost twice what it does with warm caches. So nothing could halve the cost at a stroke. The stages told more than the profile: of 54 ms, 13 went on waiting for a block, 18 on three hops, and 8 on two syncs *to memory*.
Those were waits for ticks and for cores.

## Handing work over cost more than the work

A block of 20 saves went to a worker, and a pass with 33 signatures to the checkers. Either result waited for a core, and then for the next pass. Also, a ring stopped executing after 32 entries in a poll.

| | 0.44 of the peak on 8 cores | the peak on 16 |
|---|---|---|
| before | 35/73 | 107/551, as the machine's first such run |
| blocks a third as far apart | 37/77 | |
| a wait for a core does not lengthen the tick | 35/67 | |
| **four times the weight, and 96 signatures, stay on the loop** | 28/51, 28/52, 28/55, each with other ticks | 60/162 |
| the same, with half the tick and blocks a third as far apart | | 56/104 |

An earlier trial had raised only the weight, and found nothing. We changed the three limits together, and do not know which mattered. A flood's signatures still go to the checkers from 33 on.

## The tick

After that and the work on [cold caches](cold-caches.md), most of a busy loop's time was for each save, and no tick saves that. Slopes are in ms, for the tick and for blocks.

| slopes; other settings | 0.55 of the peak on 8 cores | the peak on 16 | a twentieth, and its cores |
|---|---|---|---|
| 4 and 12, as before | 42/87 | 65/135, as the first run | 4.5; 3.5 |
| 2 and 4; at the peak, helpers from 90% of a core | 33/62 | 42/82 | 3.7; 3.9 |
| the same; short turns for the log's thread | 34/65 | 43/79 | |
| the same; short turns for the loop too | 31/57 | 35/64 | |
| 1, and 5 or 3; short turns for the log's thread | 30/59 | 33/58 | |

We took slopes of 1 and 4, and both short turns. The trials with short turns also marked the store's background threads as batch work, which we left out.
A short turn for the log alone cut the syncs from 5.0 ms to 3.2, and the hops grew by as much.

With 32 primaries at a twentieth of the peak, ticks were about 0.1 ms. Such a tick wakes the loop once more, and gathers nothing. A least tick of 1 ms gave 5.4 cores in place of 6.4, for 1.3 ms.
With 8 primaries, 0.9 ms in place of 0.6 gave 3.4 cores in place of 3.6, and a median of 4.8 in place of 4.0. The bar is 4.8, so it is 0.6. A longer tick for 32 primaries than for 8 would have served only the benchmark.

## Less work

| change | its own gain |
|---|---|
| Keys are decompressed once. The library's batch cannot take points, so the equation is now ours, and the tests compare it with the library's. | square roots fell from 3.7% of a primary to 2.4%, at a higher load |
| Content is hashed where its signature is checked | 6% of a busy leader's loop, moved to the checkers |
| A plain certificate does not wake the chunks thread | its runs fell from 1,260 a second to 640 |
| Nodes are hashed eight at a time | see below |
| A quorum that was counted here is not hashed to be remembered | that was 0.8% of a primary |
| The log's thread wakes the pack writer after the sync | it had given up its core at that lock 350 times a second, in 8 primaries. Not timed. |
| Thin LTO, in one unit for each crate | 4.0 cores to 3.6 at a twentieth of the peak, and 45 ms to 39 at 0.55. Thin LTO alone had given 3%. |

`block_cost` gives the µs for a save, here the two runs of each on a crowded machine:

| blocks of | 1 | 8 | 64 | 256 |
|---|---|---|---|---|
| before | 46, 39 | 32, 22 | 20, 18 | 19, 15 |
| an open node leaves its unchanged children alone | 44, 42 | 28, 23 | 22, 18 | 16, 15 |
| and nodes are hashed in lanes | 41, 45 | 22, 24 | 15, 14 | 13, 13 |

So the first gained nothing, and only made the second simple. The lanes help one busy ring, and hardly the peak, whose blocks are small.

## One ring

| | saves a second: wait | the busiest loop; worker |
|---|---|---|
| with the pool of threads | 24,000: 56/87. 31,500: not carried | 0.75; 0.45, and 0.37 in its pool |
| lanes in place of the pool, and warmer caches | 27,500: 43/62. 36,000: 231/1,137 | 0.84; 0.80 |
| helpers from 55% of a core, a shorter tick, smaller blocks | 36,000: 61/292 | 0.75; 0.78 |
| a second job, on a slower machine whose host took cores | 36,000 and 41,600: not carried | 0.82; 0.75 |

**The pool gave no parallelism.** A block took 34 µs a save by the clock, and 28 in processor time, while the primaries' threads were run 60,000 times a second. We think that this kernel left each woken thread on its waker's core.

Without it, a worker that could not keep up was still idle for a fifth of its time, while the loop took in one block and made up the next. Now the next job is queued ahead, and builds on the first one's result.
In an overload the wait for a block fell from 120 ms to 3, and the queue moved in front of the loop. So the bound is the leader's loop again, at 22 µs a save, and the ring holds no more that we could show.
A quarter of that loop takes requests in, a sixth answers them and drops them from the pool, and a tenth encodes blocks and hands content to the store.

Helpers were good for one ring on 32 cores, and seemed bad at the peak on 16. The loop now tells the two apart by its own wait for a core: 8 to 12% of its time in the first case, and 25 to 30% in the second.

## Everything together

This is `90820c4d` against `740aee4a`, three full runs each, in turn, on an idle machine of 32 cores. It has the secondaries' changes, credit and the new deadline too, so it is no one change's gain.
The host kept the runs waiting for 152, 17 and 9 core-seconds (old), and 31, 10 and 6 (new). [The loop alone](one-loop.md) held 0.27 to 0.35.

| | 0.1.0 | now | bar | |
|---|---|---|---|---|
| a twentieth of the peak: median excess, ms | 4.7, 4.8, 4.8 | 3.4, 3.5, 3.6 | no longer | met |
| the same: servers' cores | 7.4, 7.7, 7.6 | 3.2, 3.4, 3.4 | half | met |
| the same with 32 primaries: servers' cores | 11.2, 11.0, 11.4 | 5.6, 5.8, 5.8 | 0.4 times | missed |
| the peak, with the servers on 16 cores: median excess, ms | failed, 158, 118 | 28, 29, 28 | 25 | missed |
| the same: worst p99 excess, ms | failed, 418, 271 | 61, 59, 64 | 75 | met |
| the share of the peak that servers on 8 cores hold, within an excess of 30 ms, and 100 at p99 | 0.137, 0.109, 0.173 | 0.548, 0.435, 0.548 | 4 times | just met, by the medians |
| saves a second that one ring holds, within 50 ms, and 150 at p99 | 20,806, 20,806, 18,113 | 31,536, 36,226, 36,226 | twice | missed |

## What failed, and wrong guesses

- **Reading votes last.** A pass read and executed blocks, then read the votes, and only then synced. We expected half a pass less for each of two hops. At 0.55 of the peak it gave 39/96 against 37/81, and at the peak 47/95 against 38/72.
  The branch `prim-votes-last` has it.
- **Making the tick strict.** In the lab, a frame that leaves the delay line during a pass cancels the rest after it. That branch mends this too, and then left half a core of the 8 unused, with longer waits. So on real links, where nothing cancels the rest, a still shorter tick may be better.
- **Lower priority for a primary's other threads** gave 39 ms against 39 and 42, crowded. For the secondaries too it gave 29, but that helps only where they share a primary's cores, as in the lab. Not built.
- **That the peak's worst runs were Keel's.** Twice the first such run on a new machine was far the worst, and its pack writers took 1.0 core in place of 0.4. That is probably the host giving the machine memory for the first time.
- **Having only 2f+1 members check a user's signature** would save 2%. But members would vote for what they have not checked. Not built.
- **Profile-guided packages.** The task on the branch `prim-pgo` now gets through both builds. The binary has 59 MB, against a limit of 42, and its gain is not measured.

The branches `prim-sweep-1` to `prim-sweep-3` have the settings and the script.
