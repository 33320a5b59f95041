# One scheduler for a link

**Decided:** one module without IO shares a primary's link: votes, proposals, pushes, answers, bulk. It keeps two estimates.
**Status:** holds. **Code:** `machine/src/flow/uplink/`, `reads/src/serve/answers.rs`.

## The problem

Chunks between servers were not paced, so small saves waited in the buffer behind them. Answers began at 100 Mbit/s on any link: too slow for a fast one, where a first pull of 400 kB took 260 ms,
and four times too fast for a narrow one. After a pause, reads behind narrow links stayed slow (G5b).

## One estimate, or two

We meant the leader's pacer to be the only estimate, and rejected that on paper. It goes by bytes that members have acknowledged. Answers go to thousands of connections that nobody samples, and a reader who does not read would
inflate a common rate, and so get the leader replaced. Downloads within a site can also be a hundred times faster than the site's link. The sockets' turns stay too: they share a thread's time, and not the link.

## Bulk

Simulated, f = 2. The excess of nine small saves in ten, beside the second large file, and that file's time.

| | 100 Mbit/s, 16 MB | 500 Mbit/s, 64 MB |
|---|---|---|
| unpaced | 199 ms, 4.0 s | 130 ms, 3.4 s |
| in the answers' room, by what was handed to TCP | 83 ms, 5.6 s | 4 ms, 5.2 s: the rate fell to 91 Mbit/s |
| by the most that TCP delivered in a period | 211 ms, 4.3 s | 38 ms, 3.7 s |
| **by its running mean** | 26 ms, 7.7 s | 32 ms, 3.8 s |

In all four, the first large file cost about 300 ms and the leader's place: the queue is there before its feedback. At 30 Mbit/s, pacing whole chunks made one member ask twice, so such links are not paced. At 60 it gains nothing.

Real processes and packets: `quiet.toml`, `big-files.toml` and `narrow.toml` for 25 s. One run each, on a crowded machine. The first row is an older build, so other changes count too.

| | small saves' excess, median and p99 | leaders replaced | large files saved | the slowest |
|---|---|---|---|---|
| unpaced | 41 and 358 ms | 2 | 14 of 14 | 32 s |
| paced | 21 and 178 | 0 | 11 | |
| **and bulk keeps two thirds of its best rate** | 12 and 93 | 0 | 14 | 51 s |

The simulator knows every delivered byte. A real connection is sampled only when it is written to, so paced bulk is mostly missed, and one queue cut the room to 75 Mbit/s of 500.
Sampling on a timer should give large files some of their time back.

## G5b

The median read 10 s after the pause, against 9 ms before it.

| change, each on top of the last | ms |
|---|---|
| none | 165 |
| a narrow link starts at what its padding showed | 94 |
| pulls are dropped after 100, 200 or 400 ms, and not 1 s (undone) | 155, 105, 100 |
| the site's own secondaries have 16 times the share of others | under 28, and the test passes |

The links were by then 85% used, by half as many pulls again as the load needs. 94 ms is a round trip: each secondary had given up on its own member, which was busy with the others' second tries.

## The classes and their rates

| class | is sent |
|---|---|
| votes, heartbeats and pushes | at once |
| proposals | at a rate that grows while it is in use, and falls just below what is delivered when a queue of 15 ms stands. If other traffic keeps that queue, blocks get larger, since each costs votes and proofs. |
| answers to reads | in the room that is left: their rate falls at a queue of 10 ms, to no less than 10 Mbit/s, or a quarter of what proposals have had. The site's own secondaries go first. |
| large files and copies, to other servers | at once until the link is found full, and then in what answers leave: at least a quarter of that room, two thirds of its best rate, or 50 Mbit/s |

## The design in short

One scheduler shares a primary's link. No rate is configured: TCP's own figures show when the link is full. Votes, heartbeats and pushes go at once. Proposals come next, then answers to reads, and last large files and copies, each with a least share (`machine/src/flow/uplink/`).
