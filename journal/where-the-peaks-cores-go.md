# Where the peak's cores go

**Decided:** after a sync, a primary signs its prepare votes at once, and sends them in one write with the commit votes that the sync released.
**Status:** holds. It saves the primaries about 4% of their processor time at a quarter of the peak. The bars on the peak's cost, and on an idle primary's, are still missed by far.
**Code:** `consensus/src/host.rs`, `server/src/driver.rs`.

## The problem

On separate machines `peak.toml` took 14.7 cores of primaries, 9.6 of secondaries and 11.0 of clients, against bars of 6, 3.5 and 4.5.

Unless it says otherwise, each figure below is one run of 9 s, with the whole cluster on one machine of 32 cores that did nothing else. Its processor had no AVX-512. Runs of the same code differ by about 3% in cores.
The full peak fills that machine: its p99 excess ranged from 170 to 710 ms on nearly the same code, so we compared designs at a quarter of the load.

```sh
keel-lab run lab/workloads/peak.toml --load 0.25 --set files=10000 --set duration_s=9 --set warmup_s=6 --remove-data
```

## Most of a server's cost does not follow the load

| cores, by thread | no load | a quarter of the peak | half | the peak |
|---|---|---|---|---|
| primaries: network | 0.3 | 5.5 | 5.8 | 5.6 |
| primaries: consensus, and its workers | 0.15 | 3.2 | 3.4 | 3.5 |
| primaries: reads | 0.01 | 0.7 | 0.8 | 1.0 |
| secondaries | 0.1 | 5.1 | 6.9 | 7.8 |
| clients | 0.05 | 4.1 | 6.8 | 8.7 |
| TCP segments a second | 4,400 | 143,000 | 180,000 | 193,000 |

Blocks, syncs, pushes and rounds of attestations are paced, so there are nearly as many at a quarter of the load as at the peak. The last column is held down by the full machine, which makes batches larger.

These are the shares of all processes in `perf record -g` at 15% of the peak. That machine was crowded, which understates the cost of waking threads.

| cause | % |
|---|---|
| the machines' own logic, with encoding | 16 |
| our network code, admission and the mailboxes | 15 |
| signatures | 13 |
| the kernel: sockets | 12 |
| the allocator | 9 |
| executing blocks, and lookups in the map | 8 |
| the kernel: all else, such as waking threads and writing files | 7 |
| hashing | 6 |
| TLS | 5 |
| the lab's history and delay line | 2 |
| the rest, such as the runtime and the lab's schedule | 7 |

No function is over 8% of its thread. The hottest instructions are the first that touch some memory. We infer that a thread which runs briefly, and seldom, finds little of its own in the processor's caches.

## One write for a sync's votes

A sync releases two things: commit votes, which were signed ahead, and prepare votes, which need one signature. The commit votes left at once. The signature was asked for only in the next poll, after the other inputs and
after the blocks that waited to be executed. So each peer got two writes for each sync, and the prepare votes waited for work that had nothing to do with them.

Now the machine asks for the signature as it handles the sync. If the signer is inline, the driver holds the commit votes for that one signature.

| three runs of each, in turns | before | after |
|---|---|---|
| a quarter of the peak: the primaries' cores | 11.21, 10.63, 10.88 | 10.40, 10.39, 10.34 |
| the same: saves' p99 excess, ms | 31.8, 22.3, 22.6 | 22.0, 22.2, 21.9 |
| `quiet.toml`: the primaries' cores | 7.64, 7.32, 7.50 | 7.45, 7.33, 7.40 |
| the same: saves' median excess, ms | 7.6, 7.2, 7.5 | 7.5, 7.3, 7.5 |

The host disturbed the first run before. In another pair of runs, TCP segments fell from 143,000 a second to 133,000. At the full peak we could not tell the two apart.

## Tried, and not kept

| option, at a quarter of the peak | result |
|---|---|
| Twice the spacing of blocks and syncs | Primaries 8.5 cores in place of 10.3, for 8 ms more on a save. |
| Rests of 500 µs for a primary's network and 800 µs for consensus | Primaries 9.6 cores, for 1 ms more on a save. |
| Two network threads, with rests of 1 ms | Primaries 8.9 cores, for 2 ms more on a save. |
| Two network threads in place of three | 0.5 cores less, and no longer waits. The third is for the highest load of a ring. |
| All rings' pushes on shared ticks ("Push all rings' blocks on the same ticks of the clock") | 0.1 cores less, but the p99 of plain reads rose from 4.4 to 5.2 ms. |
| A thread for a primary's votes ("Give a primary's connections for votes a thread of their own") | Idle primaries took 0.53 cores in place of 0.62. At 60% of the peak they took 11.8 in place of 11.4. |
| Reused read buffers and fair queues, hash tables for a client's nodes, and reporting a reader to admission once for each connection | Nothing that we could tell from noise. |
| Rounds of attestations half as often; hurried pushes a third as often | The same. Fresh reads took 7 ms longer with the first. |
| jemalloc with huge pages; CUBIC in place of BBR | The same. |

The first three buy processor time with waiting, and the wait is what Keel is judged by.

## AVX-512

The curve library can choose a back end for AVX-512 IFMA at run time, if it is built with `--cfg curve25519_dalek_backend="avx512"`. On an AMD EPYC that has those instructions, one signature took 24 µs in place of 39, and
five together 102 in place of 147. That is far more than the tenth that [we found on a Xeon](more-saves-from-each-core.md). The machine for the runs above lacked the instructions, so the gain to a cluster is not measured.
`.cargo/config.toml` sets the flag. A `RUSTFLAGS` variable replaces it, which only makes the checks slower.

## Why one machine's peak became slower

Since `02c861d`, its p99 excess had seemed to rise from 148–192 ms to 203–253. In three more runs of each, of 15 s, `02c861d` gave 205 ms, 261 ms and 12 s, and `c5beee9` gave 227, 230 and 359 ms. So we cannot show that it rose.
The clients' cores did rise, from 8.2–8.4 to 8.7–8.8. One run without [the cache of nodes](abridged-answers.md) took them from 8.5–8.8 to 8.4, which makes that cache our best guess.

## An idle primary

It takes 7.5% of a core: 4% in the network's threads, which run 830 times a second, 2% in consensus, which runs 250 times, and under 1% each for the log and the lab's delay line. It sends 70 heartbeats a second and receives 70,
and each ring certifies an empty block a second. A thread's run costs 50 to 75 µs, so 1% allows under 200 a second. Heartbeats alone exceed that, and the empty blocks nearly do. Only rings that fall silent when idle could meet the bar,
and the policy on leaders rests on the heartbeats. We left it.

## Wrong guesses

- We took wake-ups for the main cost. Going from 65,000 switches a second to 30,000 in the primaries' network threads saved 1.2 of their 5.2 cores.
- We expected the secondaries' cost to follow the number of pushes or of rounds. No change that we tried moved it by more than the noise.
