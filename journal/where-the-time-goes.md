# Where the time goes

**Found:** on 24 shared virtual machines whose hosts took up to 2.6 of a primary's 4 cores, 569b872d did not carry the peak. It left 13% to 49% of the saves unanswered, and kept every promise.
The machines were neither full nor bound by their disks. Primaries' threads queued for cores, and the saves waited at the sick leaders. **Code:** `lab/machines.py` and `lab/time_table.py`.

## The question

On one machine the servers share their cores with the load, and no packet leaves the kernel. So it cannot say how a primary's own machine divides its time between computing, sending, its disk and waiting.
[The earlier runs](on-separate-machines.md) have the stages of a save, but not that division. The fewest machines that answer it are 24: a primary on 4 cores, two secondaries on 3, and the users on 4, at each of eight sites.

**The size.** The load is the whole peak: 12,000 users, 5,000 updates and 60,000 reads a second, for 30 s. The store is not: it has 100,000 files of 300 million, and 24 servers of up to 1,000. The users share 40 labs' clients.

Each machine ran this, after its clock was set. The links are tunnels in user space, with the lab's distances. A bare echo was 48 to 84 ms late at p99, so the machines were far noisier than in the earlier runs.

```text
lab/machines.py --hosts hosts --me NAME --out run --lead-s 35 -- lab/workloads/peak.toml --wan none --stages --set duration_s=30 --set warmup_s=8
lab/time_table.py --hosts hosts run
```

## The table

The peak's column is the best of its four runs. The others are [below](#every-run).

| | the limit | half the peak | the peak |
|---|---|---|---|
| **Phases, in s:** half of the users' machines had finished; all eight had | | | |
| saving 100,000 files | 1.5 | 6.8; 9.3 | 7.1; 12.0 |
| the load | 30.2 | 30.4; 30.5 | 32.2; 38.0 |
| reading every version back | 0.7 | 2.9; 4.0 | 4.9; 11.4 |
| **Requests, in ms:** the median; the slowest 1% | | | |
| a save | 165 | 249; 547 | 410; no answer |
| a small save's excess over its own path | 0 | 87; 399 | 230; no answer |
| a fresh read | about 120 | 176; 392 | 217; 1,459 |
| a plain read | 2 | 15; 144 | 23; 417 |
| **A primary's 4 cores:** the mean; the highest | | | |
| computing | 0.35 | 0.82; 1.10 | 1.04; 1.25 |
| in the kernel, mostly sending and receiving | | 1.18; 1.38 | 1.28; 1.46 |
| waiting for the disk | | 0.16; 0.21 | 0.12; 0.17 |
| idle | | 1.13; 2.10 | 1.12; 2.16 |
| taken by the host | 0 | 0.63; 2.61 | 0.36; 0.85 |
| beside those: Keel's threads that queue for a core | 0 | 1.75; 2.86 | 2.70; 4.23 |
| the share of time in which its disk is busy | | 0.21; 0.29 | 0.17; 0.26 |
| MB/s that it sends, of 370 that its link carries | | 33; 67 | 61; 81 |
| **The secondaries' 3 cores:** computing, kernel, idle, taken | | 0.40, 0.56, 1.42, 0.50 | 0.64, 0.69, 1.08, 0.47 |
| **The users' 4 cores:** the same | | 0.63, 0.70, 1.56, 1.07 | 1.04, 0.90, 1.15, 0.80 |
| **A save's excess, in ms:** the middle half; the slowest 1% | | | |
| the client, and the leader's intake | | 12; 119 | 24; 448 |
| waiting for a block | | 7; 37 | 18; 4,603 |
| two executions | 0.1 | 5; 10 | 10; 11 |
| the proposal's hop | | 9; 29 | 37; 36 |
| two syncs, and waiting for them | 2 | 20; 42 | 46; 46 |
| two hops of votes, and signing | | 16; 118 | 31; 30 |
| the certificate and the answer | | 12; 33 | 15; 17 |
| a longer route than the best | 0 | 21; 3 | 24; 38 |

With eight machines of users, 90% is the last one, so the tail here is from the half to the last. The machines' time is over the 30 s of the load. The stages are of the saves that could be followed:
33% at half the peak, and 63% at the peak. They leave out unanswered saves, and most that met a change of leader.

**How the limits are counted.** A save's is the lab's path: to the leader, and three rounds of messages. A fresh read's is one round trip to the nearest quorum, and a plain read's one within the site.
Saving the files sends 7 copies of 630 MB, over eight links of 370 MB/s. Reading back takes 260,000 answers of 8 kB over eight such links. That rate is from the earlier runs.
The processor's limit is 2.7 cores for all eight primaries at the peak, from the costs of signing, hashing, executing and writing with warm caches, which a model's study measured one by one.

## Why the last were last

- **Not more work.** In the load, the last machine had 0.88 to 0.91 of the mean's operations in both columns. It was another machine in nearly every run.
- **They waited for saves that their rings never answered,** until the clients gave up. The slowest 1% that were answered spent 4.6 s at a leader, before any block had them. In another run they spent 9 s before the leader took them in.
- **The worst site is the one whose primary lost its cores.** At half the peak that was Lisbon, with 2.6 taken, and at a fifth it was Boston, with 2.2. Their p99 excess was 828 and 970 ms. A fifth of the peak was no quicker than half of it.
- **A slow voter costs everyone.** The longer route is 21 to 24 ms in the middle half: a quorum then needs a farther member.

## Every run

| load | traced | files | unanswered saves | excess: median; p99 | leaders replaced | most taken from a primary |
|---|---|---|---|---|---|---|
| a fifth | yes | 40,000 | 0 | 86; 433 | 1 | 2.2 |
| half | yes | 100,000 | 0 | 87; 399 | 2 | 2.6 |
| the peak | yes | 100,000 | 24% | 404; none | 16 | 1.6 |
| the peak | yes | 100,000 | 13% | 230; none | 5 | 0.9 |
| the peak | no | 40,000 | 49% | 10,492; none | 11 | 2.5 |
| the peak | no | 40,000 | 25% | 324; none | 9 | 2.0 |

We first blamed the tracing, and then the larger preload. The last two runs have neither, and are no better. The earlier runs of that command, at 2972340d, had a median excess of 50 to 65.
We did not run that build here, so **these runs cannot say whether Keel has become slower,** or only the machines have. On one machine, 00a1d654 and 569b872d cost the same.

## What follows

The machines mostly waited, so coordination comes first, and cheaper work second.

1. A leader that loses its cores must give the lead up, and keep away until it is well. That sets the slowest 1% at every load.
2. Beyond what a ring carries, saves must wait at their clients. Here they queued at the leader for seconds, and were then given up.
3. A primary's threads queue for 2.7 cores' worth of time while 1.1 cores idle. The earlier runs saw that too, and nobody has found out why. Fewer wake-ups and fewer packets would attack both that and the kernel's share, which is larger than Keel's own.
4. The disks and the links have room: they are a fifth used.

Nothing was pushed beyond the peak, since the peak was already past the limit. Large files, failures and a large store have no such table yet.
