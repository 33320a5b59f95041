# Where the time goes

**Found:** on 24 shared virtual machines, a72255b8 and 569b872d each carried the peak in one run, and collapsed in the next. The collapse is no regression, and no sick leader: primaries wrongly took their disks for cold.
Every run kept every promise. [With the cures](#do-the-cures-help-on-noisy-hosts), disks are seldom taken for cold, and the peak still collapses in some runs. **Code:** `lab/machines.py` and `lab/time_table.py`.

## The question

On one machine the servers share their cores with the load, and no packet leaves the kernel. So it cannot say how a primary's own machine divides its time between computing, sending, its disk and waiting.
The fewest machines that answer it are 24: a primary on 4 cores, two secondaries on 3, and the users on 4, at each of eight sites.

We first asked them at 569b872d, which left 13% to 49% of the saves unanswered. We blamed sick leaders, and could not tell a regression from noisy hosts.
Leaders now resign, and a rate has replaced credit. Does a72255b8 carry the peak, and what sets its slowest 1%? 569b872d ran in turn with it, on the same machines.

**The size.** The load is the whole peak: 12,000 users, 5,000 updates and 60,000 reads a second, for 30 s. The store is not: it has 100,000 files of 300 million, and 24 servers of up to 1,000. The users share 40 labs' clients.

Each machine ran this, after its clock was set. The links are tunnels in user space, with the lab's distances. A bare echo was 24 to 53 ms late at p99.

```text
lab/machines.py --hosts hosts --me NAME --out run --lead-s 32 -- lab/workloads/peak.toml --wan none --stages --set duration_s=30 --set warmup_s=8
lab/time_table.py --hosts hosts run
```

## The table

Each column is the better of that build's two runs at the peak. The others are [below](#every-run).

| | the limit | 569b872d | a72255b8 |
|---|---|---|---|
| **Phases, in s:** half of the users' machines had finished; all eight had | | | |
| saving 100,000 files | 1.5 | 7.7; 10.1 | 10.5; 12.9 |
| the load | 30.2 | 30.5; 30.5 | 30.4; 30.8 |
| reading every version back | 0.7 | 3.6; 5.2 | 3.8; 5.7 |
| **Requests, in ms:** the median; the slowest 1% | | | |
| a save | 165 | 260; 532 | 262; 995 |
| a small save's excess over its own path | 0 | 99; 396 | 96; 865 |
| a fresh read | about 120 | 199; 631 | 196; 533 |
| a plain read | 2 | 21; 231 | 18; 195 |
| **A primary's 4 cores:** the mean; the highest | | | |
| computing | 0.35 | 1.09; 1.19 | 1.06; 1.28 |
| in the kernel, mostly sending and receiving | | 1.38; 1.53 | 1.33; 1.55 |
| waiting for the disk | | 0.05; 0.06 | 0.05; 0.07 |
| idle | | 1.07; 1.65 | 0.97; 1.52 |
| taken by the host | 0 | 0.32; 0.81 | 0.49; 1.19 |
| beside those: Keel's threads that queue for a core | 0 | 1.58; 3.64 | 1.32; 2.12 |
| the share of time in which its disk is busy | | 0.18; 0.21 | 0.20; 0.27 |
| MB/s that it sends, of 370 that its link carries | | 69; 105 | 63; 96 |
| **The secondaries' 3 cores:** computing, kernel, idle, taken | | 0.69, 0.75, 0.74, 0.74 | 0.89, 0.80, 0.86, 0.35 |
| **The users' 4 cores:** the same | | 1.12, 0.95, 1.58, 0.22 | 1.11, 0.95, 1.47, 0.33 |
| **A save's excess, in ms:** the middle half; the slowest 1% | | | |
| the client, and the leader's intake | | 10; 71 | 10; 842 |
| waiting for a block | | 6; 40 | 6; 15 |
| two executions | 0.1 | 7; 14 | 9; 14 |
| the proposal's hop | | 11; 20 | 11; 28 |
| two syncs, and waiting for them | 2 | 16; 24 | 17; 30 |
| two hops of votes, and signing | | 23; 154 | 24; 110 |
| the certificate and the answer | | 8; 18 | 8; 112 |
| a longer route than the best | 0 | 20; 29 | 11; 0 |

With eight machines of users, 90% is the last one, so the tail here is from the half to the last. The machines' time is over the 30 s of the load. The stages are of the saves that could be followed:
85% and 93%. They leave out most that met a change of leader.

**How the limits are counted.** A save's is the lab's path: to the leader, and three rounds of messages. A fresh read's is one round trip to the nearest quorum, and a plain read's one within the site.
Saving the files sends 7 copies of 630 MB, over eight links of 370 MB/s. Reading back takes 260,000 answers of 8 kB over eight such links. That rate is from [earlier runs](on-separate-machines.md).
The processor's limit is 2.7 cores for all eight primaries at the peak, from the costs of signing, hashing, executing and writing with warm caches, which a model's study measured one by one.

## Every run

They are in the order in which they ran. *Cold* is how many primaries were prefetching, in a sample of 10 s.

| build | load | traced | unanswered saves | excess: median; p99 | leaders replaced | cold | most taken from a primary |
|---|---|---|---|---|---|---|---|
| a72255b8 | the peak | yes | 7 | 96; 865 | 0 | not sampled | 1.2 |
| 569b872d | the peak | yes | 0 | 99; 396 | 1 | 1 | 0.8 |
| a72255b8 | the peak | no | 30% | 427; none | 11 | 4 | 0.8 |
| 569b872d | the peak | no | 10% | 288; none | 13 | 4 | 1.7 |
| a72255b8 | half | yes | 337 | 79; 535 | 5 | 3 | 1.0 |
| 569b872d | half | yes | 0 | 75; 425 | 2 | at least 1 | 1.9 |

## Why the last were last

Not more work: in the table's runs, the last machine had 0.86 and 0.88 of the mean's operations.

1. **A disk that was taken for cold.** These kernels evict idle pages with memory to spare, so a few readers wait for the device. 40 ms of such waits made a primary [prefetch](a-map-larger-than-memory.md) for 30 s.
   Its dry runs then read nothing from the device. They took 0.2 of a core, woke 4,000 times a second, and queued for 2 cores. The worst homes were those whose primary did that.
2. **The rate.** In the table's run of a72255b8, the slowest 1% spent 842 ms before the leader had them, in two spells of 3 and 5 s. Seven were refused as too busy, though the rings carried all the rest.
   Noise alone makes saves nearly as late as the rate's target.
3. **Votes queue inside the leader.** For seconds at a time, Hamburg's own users had an excess of 300 to 400 ms. Other sites' users had the same ring's certificates from their own members, at 100 to 150.
4. **The loop never rests.** At the peak it runs for 0.6 of the time, and waits for a core for 0.3. At half the peak it is hardly less, since it then makes more blocks. That sets the median.

The disks and the links have room: they are a fifth used. Large files and a large store have no such table yet.

## Do the cures help on noisy hosts?

This question was written before the machines were started. Since the runs above, only a machine's own waits make a disk cold, a pass's budgets grow with its work, and rule L14 sends readers away from an ailing member.
Leaders that ail resign. One machine cannot say whether these help: at the peak it is out of cores (15 of 16), its data is in memory, and its host takes cores from all servers alike.

So fc9645f4 and 569b872d run the peak in turn on the same 24 machines, three times each. Then come a site lost beside a liar, and two slow leaders.

**The answer: the cure for cold disks works, and no gain at the peak could be shown.** Each build answered everything in one run of three. All 14 runs kept every promise, and none was void.

The command is the one above, with `--lead-s 27`, `--set files=40000` and no tracing. The attacks add `flood.toml` or `slow-leader.toml`. The clocks were set before each run, and TCP had its stock buffers. It cost 39 core-hours.

The runs are in their order. Each offered about 150,000 saves and 1.8 million reads. *Never* is a percentile that falls among the failures. *Cold* counts the primaries whose prefetching threads ran 1,000 times a second or more, over the first 24 s.

| build | load | excess: median; p99; worst site's p99 | failed saves; reads | stall | leaders replaced | cold | most taken from a primary; from users | echo late at p99 |
|---|---|---|---|---|---|---|---|---|
| fc9645f4 | the peak | 125; 2,540; never | 760; 0 | 812 | 2 | 0 | 1.8; 1.0 | 34 |
| 569b872d | the peak | 88; 401; 1,121 | 0; 0 | 582 | 1 | 0 | 1.1; 2.1 | 26 |
| fc9645f4 | the peak | 288; never; never | 31,117; 43,033 | 3,605 | 8 | 0 | 1.7; 1.0 | 45 |
| 569b872d | the peak | 159; never; never | 5,021; 143,603 | 2,586 | 1 | 2 | 1.7; 1.7 | 39 |
| fc9645f4 | the peak | 121; 393; 559 | 0; 0 | 624 | 7 | 1 | 1.8; 1.6 | 41 |
| 569b872d | the peak | 669; never; never | 47,137; 252 | 4,331 | 14 | 3 | 1.5; 1.4 | 62 |
| fc9645f4 | a lost site, a liar | 107; never; never | 14,492; 128,048 | 19,457 | 9 | 0 | 1.0; 2.1 | 22 |
| fc9645f4 | slow leaders | 132; never; never | 5,991; 0 | 1,992 | 0 | 0 | 1.5; 1.9 | 34 |
| fc9645f4 | a lost site, a liar | 114; 242; 329 | 0; 0 | 550 | 2 | 0 | 1.2; 0.8 | 34 |
| fc9645f4 | slow leaders | 156; 847; 4,185 | 8; 0 | 3,824 | 1 | 0 | 1.3; 0.7 | 53 |
| fc9645f4 | a lost site, a liar | 111; 242; 294 | 0; 0 | 502 | 7 | 0 | 0.9; 1.1 | 28 |
| fc9645f4 | slow leaders | 184; never; never | 2,562; 0 | 3,259 | 9 | 0 | 1.4; 2.3 | 44 |
| 569b872d | a lost site, a liar | 136; 707; 1,381 | 0; 0 | 1,587 | 5 | 1 | 0.8; 2.4 | 19 |
| 569b872d | slow leaders | 142; 686; 827 | 0; 0 | 560 | 0 | 2 | 1.1; 1.8 | 29 |

### What helped

- **Cold disks.** One of 72 primaries prefetched, against 8 of 40. In the old build's worst run, three did, and those threads queued for about 2.7 cores on each.
- **A lost site.** In two runs of three, the stall was about 0.5 s, against 1.6 s in the old build's one run. Their worst p99 was the best of all 14 runs.

The cures ran only together, so these runs cannot say what the budgets, resigning or L14 gain alone.

### Why the targets were missed

1. **The loop never rests,** as before. At the peak a busy primary's loop ran for 0.5 to 0.7 of the time, and waited for a core for 0.3. The primaries took about 11 cores in both builds. No run had a median under 88.
2. **The rate refuses saves.** Every run of the new build with slow leaders refused some as "too busy", and the old build's one run refused none. In the first, all 5,991 were of Boston's users, whose leader was slow and was never replaced.
   In the first run of the peak, 551 of the 760 were of Miami's users, and the tail rose in the seconds around its leader's resignation. We think that noise and a slow leader together pass the rate's target, and did not trace it.
3. **Reads can flood the primaries.** In the new build's collapse, no disk was cold, and operations failed at all eight sites. Three primaries resigned within 16 s, the first two before the measured run or as it began.
   The members' threads for reads took 0.4 to 0.5 of a core, against at most 0.3 in its other runs of the peak. Readers found most servers busy, and a plain read took 775 ms at the median.
   L14 may spread the overload, since it moves readers and secondaries to members that are nearly full. That is a guess: no run had L14 off.
4. **One machine of users can fall behind.** In the old build's second run, and the new one's first with a lost site, over 99% of the failures were of Boston's users. Their host took 1.7 and 2.1 of 4 cores, and the lab began operations 1.6 and 1.3 s late at p99.
   The failures began before any fault. So that run's stall of 19 s is probably the load's own. We did not find out why such a client does not recover within the run.

Plain reads may have become slower. In the runs of the peak that answered all reads, their p99 was 342 and 411, against 154. The secondaries took 7.7 and 7.8 cores, against 6.4.

### Next

On one machine, [L14 moves little load](leaving-a-leader.md#did-sending-readers-away-spread-a-collapse), and [the refusals are traced](two-slow-leaders.md#refused-saves). Neither has run on these machines again. Give the users more cores, so that a noisy host cannot fail a run through them.
One ring beside etcd and 32 primaries were not run, for lack of time. Nor were 1,000 servers, since one machine had shown a worse p99 with 1,000 processes.
