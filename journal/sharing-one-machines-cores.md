# Sharing one machine's cores

**Decided:** on a busy machine, the lab holds each site to its own run of cores.
**Status:** holds. **Code:** `lab/src/cores.rs`.

**The problem.** On one 32-core machine `peak.toml` was not carried: the worst p99 was 3 to 9 s. We blamed the disk, which
eight primaries share, because a run with its data in memory had done much better.

**That guess was wrong.** A small program that made eight primaries' writes and syncs, and nothing else, waited 0.6 ms at the
median and 1.8 at p99. In the real run a sync took 4 to 7 ms, and over 100 at p99. `vmstat` showed why: 80 threads ready to run,
and 18% of the cores idle. The kernel's own counts agreed that threads waited for a core two to three times as long as they ran.
Some 400 threads wake each other 200,000 times a second, and this kernel queues them on the cores of their wakers.

| at peak, one run each, on a machine that did nothing else | excess: median | worst p99 |
|---|---|---|
| as it was | 564 | 8,273 |
| short time slices for the threads that a vote passes through | 551 | 9,820 |
| those, and every other thread at nice 5 | 221 | 2,962, and reads 2,786 |
| huge pages, and no memory given back | 246 | 4,952 |
| primaries, secondaries and users each held to their own cores | 1,055 | 10,982 |
| **each site held to four cores** | **121** | **298** |
| as it was, at 60% of the load | 59 | 178 |
| each site held to four cores, at 60% | 32 | 56 |

The variants were applied to the running processes from outside, so no commit holds them.

**What we chose.** The lab holds each site to a run of cores while the machine is busy (`lab/src/cores.rs`). Four each would be
wrong for a workload that loads one site, so the runs follow what each site has lately used. It is a change to the lab and not to
Keel: real sites have machines of their own. So a comparison with an older commit on one machine overstates what Keel itself
gained, unless the new one is run with `--any-core`. [Earlier figures](earlier-figures.md) gives both.

## What tips a full machine over

Even so the machine is 85% busy at peak, and when its host took 5 to 15% of its time, waits grew tenfold. The bytes sent showed how.
The primaries sent 405 MB/s in a good run and up to 770 in a bad one, and the secondaries as much less. A secondary that was a little
late lost its readers to the site's member, whose network threads then kept votes waiting.

We tried two cures, in turns, in runs of 10 s. The host calmed down as they went, so each line has an early run and a late one.

| | host took | excess: median, worst p99 | primaries sent, MB/s | host took | excess | sent |
|---|---|---|---|---|---|---|
| as it was | 2% | 95, 383 | 476 | 1% | 65, 165 | 425 |
| votes and batches on threads of their own (20d2916) | 2% | 92, 378 | 510 | 0% | 53, 184 | 418 |
| **lateness never moves readers** | 16% | 155, 368 | 424 | 0% | 48, 104 | 404 |
| both | 11% | 137, 458 | 429 | 0% | 53, 226 | 408 |

In an earlier set, as it was, 8% gave 461 and 6,743, with 768 MB/s. So the second cure bends where the first design broke, and the
threads bought nothing that we could see.

Never moving readers would leave them with a secondary that drops reads, so what we kept is milder: a secondary that answers within
40 ms of its site's member is forgiven (`client/src/core/read/overtaken.rs`). With 80 ms, or with forgiveness when the member is abroad, the
simulator's trials of slow secondaries missed their bars. The milder rule was not timed against the others.

One run with longer rests on every thread, and one thread for both lanes, gave 42 and 79. It was the last and calmest, so it proves little.
