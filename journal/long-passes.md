# Long passes

**Decided:** a long pass writes its answers and proposals halfway, and gives clients a part of its length. A helper checks the signatures that it reads. A secondary stretches its tick only on full cores.
**Status:** holds. The targets for plain reads at the peak, for 32 primaries and for one ring stay missed. **Code:** `server/src/main_loop.rs`, `server/src/cores.rs`, `machine/src/inbound/pace.rs`, `net/src/sockets/reading.rs`.

Waits are the excess of small saves in ms: the median, and the p99 of the worst home or site. Runs are on an idle machine of 32 cores, unless they say "crowded".

## Runs that failed

The last timings of `bf5333c3` met a host that took 3 to 11 of the 32 cores. The script did not say why a run failed, so we ran `2972340d` with the reasons printed.

| | `740aee4a`, 11, 9 and 6 cores taken | `bf5333c3`, 11, 9 and 3 taken | `2972340d`, none taken |
|---|---|---|---|
| the peak | failed, failed, 430/7,283 | failed, failed, 41/136 | 39/120 as the machine's first run, 26/58, 25/52 |
| two slow leaders: worst p99 | failed, 20,798, 4,809 | failed, failed, 397 | 372, 370, 373 |
| 1,000 processes: p99 | failed three times | 655, 770, 91 | 70, 59, 64 |

All nine runs kept every promise, and answered every save. So it was no regression. We then took cores away ourselves. With the servers on 12 the peak gave 39/88.
With the servers and the load on 10 each it gave 102/2,492 and kept every promise, but 89 saves of 60,000 were told "not saved: the ring is too busy". One such save fails a run.
That is most likely what happened, though the failed runs left no record.

A later first run refused 1,116 saves with only 0.7 of a core taken. Its slowest saves spent 2,568 ms before the leader had taken them in, and under 200 on all the rest. So the rings had room.
A pass read clients for at most 0.83 ms by the clock, however long its other work took. Now they get an eighth of that work's time, up to 4 ms.

| 0.55 of the peak on 5 crowded cores, which cannot carry it | saves refused, of about 19,000 |
|---|---|
| before | 5,268; 10,797 |
| a fixed 3 ms | 4,677; 2,389 |
| as it ships, with that day's changes to credit | 3,447 |

So it probably helps, and **cores that cannot carry the load still refuse saves,** as rule L10 means them to. The final rule was not timed alone on an idle machine, nor under a flood.

## What each change gains

No function has over 6% of a primary's loop. Execution has 23%, reading 16%, signatures and content 15%, writing 15%, and counting votes 6%. So we changed the order of the work, and not its amount.
Each figure is one run of 5 s, without LTO between crates, and with stages traced. Runs of one setting differ by 3 to 7 ms.

| | 0.548 of the peak on 8 cores | the peak on 16 | kept |
|---|---|---|---|
| before | 32/71, 32/71 | 39/441 with 0.4 of a core taken, 32/68 | |
| **answers and proposals are written before other blocks execute** | 27/55 | 33/76 with 0.3 taken | yes |
| that, with eight times the servers' budgets, 2 ms for clients, and a cap on a turn's charge | 30/64, 32/80 | 33/69, 30/67 | no |
| *the following rows add to that one* | | | |
| commit votes get a sync of their own, halfway | 30/58, 34/81 | 31/70, 33/66 | no |
| no helpers | | 30/59 | no: one busy ring needs them |
| **helpers check signatures, and rest for 0.3 ms in place of 1;** two checkers at most | | 27/55 | but for the limit |
| blocks 0.6 times as far apart | 28/59 | 37/77 | no |
| secondaries never stretch their tick | 40/90 | 33/66 | no |

The stages show the first gain more surely than the totals do. The leader's execution and the making of answers each fell from 1.2 ms to 0.7 in every run.
The early sync took 1.3 ms off its own stages, and the other stages grew by as much. Closer blocks did the same.

The simulator does not send the event that splits a pass. With it forced before each poll of a server without timed processors, 150 storms were clean. The branch `speed-knobs` has the settings and the script.

## On separate machines

On 24 virtual machines the peak took 44 to 65 ms at the median. We suspected BBR's pacing, and were wrong: CUBIC changed nothing, there or with real packets on one machine.
Threads waited for cores while a third of the time was idle, and each machine's network threads cost as much as Keel. Larger budgets shortened the votes' tail in six runs of eight, within the hosts' noise.
We left the servers' budgets alone, since a faulty server could fill them.

A secondary there took such waits for a shortage, though it had no primary to leave its cores to. It now asks the kernel whether they are idle.
**No gain from that is shown:** plain reads there stayed at 11 to 13 ms. We did not check whether those cores counted as full.

## What stays missed, and why

- **Plain reads at the peak: 7/31 ms, against 2/15.** At half the peak they take 2.5/8. At the peak the servers use 14.7 of their 16 cores, and two reads in five are pulled through a primary's loop.
  Without the stretch they take 5.5/24 in place of 9/37. That misses too, and 8 cores then no longer hold 0.548.
- **32 primaries at light load: 0.52 of the old cores, against 0.4.** We had blamed heartbeats. With almost no load, crowded, the primaries take 1.2 cores and run 11,000 times a second, against 4.8 and 52,000 with it.
  That quarter also has the empty blocks, and by our count heartbeats are at most 4,500 of the runs. The rest is 250 saves a second that each get a block of their own, with 84 votes. Only making saves wait would gather them.
- **One ring: 1.74 times, against 2.** The leader's loop is [still the bound](a-primarys-cost.md#one-ring). We did no work on it.
