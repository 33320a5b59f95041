# One tick

**Decided:** a poll of the consensus part is the server's tick. It checks all rings' votes as one batch, executes, proposes, and starts one sync, which one signature follows. Only the loop rests, and blocks are spaced by the tick and by their own lateness.
**Status:** holds, with the constants of [a primary's cost](a-primarys-cost.md). **Code:** `machine/src/tick.rs`, `consensus/src/host.rs`, `consensus/src/timers.rs`, `consensus/src/replica/proposer.rs`.

## The problem

Consensus had five rests of its own, and its thread a sixth.

| rest | how long |
|---|---|
| between blocks | 3 to 40 ms: for each busy ring, 1.4 ms or the usual lateness of a vote |
| between blocks that left a queue | 3 ms, however late they were |
| between blocks in an overload | up to 125 ms |
| between syncs | 1 to 5 ms |
| between signatures without a vote | twice that |

With eight busy rings, each millisecond by which a vote was late put 8 ms between blocks. And in a real overload the rule went the other way: the window closed to 13 saves, a block took an eighth of it, and blocks came every 3 ms.
Every input also walked all of the server's rings twice, and every poll five times.

## What replaced them

- **Syncs and signatures have no spacing.** A poll starts the sync, and its end signs at once, between two ticks. An attestation waits for that signature for one tick at most.
- **Votes are only tallied as they come.** The poll gathers the signatures of every quorum that has become complete, in any ring, and checks them as one batch. One signature covers a peer's votes in all rings, so it is taken once.
  Our own commit vote is counted at once, since clients may wait for it alone.
- **A poll visits the rings that were touched or are due.** Every way to change a replica marks it, so no caller can forget to.
- **Blocks wait for three ticks, or a quarter of their lateness.** The tick knows only of the leader's own loop, and lateness tells of the members'.
- **A closed window no longer shrinks a block** below 64 KiB of small saves. One save may be that large, so no link or disk sees a new burst.
- **Timers run with the heartbeats,** on the clock's tenths of a second, and in between only while a ring has something open. The leader's deadline already had an exact timer, so a lost leader is found no later.

## Tried, and wrong guesses

- **Lateness alone,** with no tick: six rings on processors 20 times slower had a p99 excess of 308 ms, against a bar of 150. A loop must be full before blocks are late, and by then it queues. With the tick they meet the bar.
- **No least spacing** was the first idea. Fast processors would then make a block for each save, and stop at the 256 blocks that may be in flight. So blocks are at least 1/64 of their time on the network apart. An idle ring never feels that.
- **Lateness over the quickest block seen** would have been more sensitive than lateness over the configured time. But an 80 ms signer varies by 80 ms, and a lost site lengthens the route for good. Neither is helped by larger blocks. Not built.

## What it gained

Four tests of the simulator that were expected to fail now pass, with their loads, seeds and limits unchanged: those of G4b, K24, K67 and K71. The first two passed with the spacing by lateness alone.

The faster pace also changed the chain that `a_prepared_chain_is_fetched_over_a_narrow_link` leaves, and it took 64 s against a limit of 60. That was an older fault: a peer whose answers were one question behind was asked again every 2 s, and
its repeated answers filled the link. Such an answer now gives the peer more time.

## The constants hardly matter

One run of 4 s each, on an idle machine of 32 threads without AVX-512, with the loop and 6,000 files. Waits are the median and p99 excess, in ms.

| setting | 0.44 of the peak on 8 cores | the peak on 16 cores | a twentieth of it, and the servers' cores |
|---|---|---|---|
| as shipped | 44, 88 | 153, 613 | 5.0, 8.9; 3.8 |
| blocks at most 16 ms apart | 51, 97 | 134, 315 | |
| workers from four times the weight | 52, 116 | 153, 539, with 16 ms | |
| a tick that grows 2.7 times more slowly | | | 3.9, 7.4; 4.3 |
| thin LTO | 47, 91 | 193, 1,264, with 16 ms and a profiler | 4.8, 8.8; 3.7 |

In the first two columns the cores are full, so only less work would help. We had guessed that the spacing was most of the wait. It is 11 ms of the 44, and 15 of the 153. At the peak the primaries' loops took 3 of their 10 cores.
At light load the slope trades a millisecond for half a core.

## Profile-guided optimisation

A tenth of the peak, on a crowded machine, three runs of each in turn. The second build was trained on that same traffic, and also has thin LTO in one codegen unit, so this is an upper bound.

| | servers' cores | clients' cores | median excess, ms |
|---|---|---|---|
| release | 5.1, 5.4, 5.3 | 1.8, 1.9, 1.9 | 8.9, 9.6, 9.1 |
| with a profile | 4.9, 4.9, 5.3 | 1.7, 1.7, 1.7 | 7.9, 8.4, 6.7 |

The packages do not use it yet. The branch `core-pgo` has the task, whose last version has not run to its end. What went wrong on the way:

- Zig cannot link the counters' runtime, so the first pass needs the system's linker.
- A first pass with plain Cargo has other symbols than a second with `cargo-zigbuild`, and the profile is silently ignored.
- The lab kills its servers, so their counters must be mapped to files, and those are unreadable unless value profiling is off.
- With thin LTO the binary has 43 MB, against a limit of 30.

## A storm that failed

Of 940 new storms, seed 53013 missed its rate of saves. A user had sent one request in two calls, and a member kept one waiter for each connection, so only the second was answered. The first then sat out an overload's pause
of 8 s, in a window of one save. The fault is older than the tick. A member now answers up to four such calls.

Even with fat LTO and no profile, the packaged binary had grown to 38.8 MB by the end of that day, with the mount, snapshots and the feed. So `cargo xtask dist` failed. Its limit was raised from 30 MB to 42, and nobody has looked for what could be cut.
