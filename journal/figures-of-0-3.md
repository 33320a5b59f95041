# The figures of 0.3

**Decided:** [the benchmarks](../docs/understand/benchmarks.md) quote every run, those on a contended host too.
**Status:** measured. Failures cost far less than in `569b872d`. The cost of a load has not fallen, and the peak's waits and two capacities are worse. **Code:** `lab/`.

The machine was virtual, with 32 cores of an AMD EPYC and no other work. The builds were release builds, and ran in turn, the old one first.
Every run in the tables below kept every promise, and none was void. "Taken" is how long the machine's cores waited for its host, over a whole round of trials.

## Waits: `569b872d` and `0e89f2a9`

These are the latest, and the benchmarks quote them. Cells are the excess in ms. No small save was unanswered. The first four rows ran on one machine, and the others on a second.

| | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
|---|---|---|---|---|---|---|
| taken, s | 40 | 36 | 26 | 15 | 18 | 24 |
| the peak: median/worst p99 | 38/100 | 48/134 | 25/53 | 35/69 | 23/46 | 35/67 |
| a killed leader: worst p99 | 758 | 148 | 718 | 124 | 606 | 128 |
| two slow leaders: worst p99 | 212 | 191 | 220 | 187 | 224 | 189 |
| taken, s | 20 | 2 | 16 | 1 | 2 | 2 |
| light: median, cores | 3.68, 3.64 | 3.74, 3.76 | 3.87, 3.85 | 3.78, 3.80 | 3.73, 3.71 | 3.77, 3.81 |
| light: cores with 32 primaries, over 8 | 1.72 | 1.18 | 1.65 | 1.17 | 1.60 | 1.19 |
| 1,000 processes: p99, cores | 106, 23.3 | 60, 10.6 | 63, 22.3 | 7.9, 8.8 | 64, 21.4 | 8.3, 9.0 |
| 0.548 of the peak on 8 cores: median/p99 | 41/88 | 40/78 | 41/91 | 41/80 | 24/49 | 32/63 |
| the same: primaries' cores, secondaries' | 5.4, 2.3 | 5.9, 2.0 | 5.4, 2.3 | 5.9, 2.0 | 5.6, 2.2 | 6.0, 1.9 |

**The peak's median was about 10 ms worse in each pair.** We did not trace that. Our guess is the reads that moved from secondaries to members, whose loops saves wait for: primaries take half a core more in the last row.
So [the gain seen side by side](a-flat-profile.md) does not show against `569b872d`. We did not check that these machines gave the code huge pages.

The stall every 4 s [is gone](rings-with-no-project.md#each-group-in-its-turn). Its first run's 60 ms is unexplained. The capacities below were not searched again.

## Waits: `569b872d` and `de8b3ac3`

Cells are the excess in ms as median/p99/worst p99, and then the servers' cores. No small save was unanswered.

| | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
|---|---|---|---|---|---|---|
| taken, s | 40 | 8 | 6 | 3 | 60 | 25 |
| the peak | 57/122/133, 14.7 | 51/94/112, 15.0 | 33/65/74, 15.0 | 32/64/68, 14.8 | 31/62/69, 14.9 | 63/129/171, 14.9 |
| cores taken during it | 0.7 | 0.2 | 0.1 | 0.0 | 0.2 | 0.4 |
| its plain reads, median | 13.0 | 8.7 | 10.1 | 6.7 | 9.9 | 11.3 |
| a killed leader | 53/180/709, 14.4 | 59/119/144, 14.7 | 49/141/614, 14.8 | 52/107/130, 14.8 | 65/333/906, 14.2 | 60/117/132, 14.6 |
| two slow leaders | 17/191/237, 13.6 | 15/182/217, 13.7 | 15/178/224, 14.0 | 16/183/217, 13.8 | 18/188/226, 13.6 | 17/189/229, 13.7 |
| light, 8 primaries | 3.9/7/7, 3.9 | 3.9/7/7, 3.9 | 3.5/7/7, 3.4 | 3.6/7/7, 3.6 | 3.7/7/7, 3.7 | 3.9/7/7, 4.0 |
| light, 32 primaries | 3.7/7/7, 6.4 | 4.0/7/7, 4.7 | 3.4/6/6, 5.8 | 3.8/7/7, 4.3 | 3.8/7/7, 6.5 | 4.1/7/8, 4.8 |
| 1,000 processes | 6.4/72/101, 23.3 | 4.5/147/154, 9.7 | 5.2/54/71, 22.1 | 4.4/129/137, 9.2 | 6.7/76/84, 23.1 | 4.6/133/140, 9.7 |

**The peak gained nothing.** Both builds take 15 of the 16 cores, and the runs of one build differ more than the builds do.

**With 1,000 processes, the slow saves come every 4 s.** One more run, of `2411fffb`, had a p99 excess of 132. Of its 3,481 saves, 245 were over 50 ms slower than the median for their site and home.
By the second in which they were due, those were 2, 1, 3, **58**, 1, 2, 0, **52**, 1, 3, 0, **69**, 3, 2, 1, **46** and 1. All eight sites had a like share, mostly at home.

Our first guess was first saves, but those were only 44 of the 245. So some job runs on all servers at once, and here they share 32 cores. Our second guess was balancing, but its period is 3 s.
An unused ring makes an empty block every 4 s (`machine/src/idle.rs`). Projects now fill one group before the next, so most rings here are unused, and they all started together. We did not test that.

## Capacity: `569b872d` and `2411fffb`

Cells are the median/p99 excess of each step of the bisections. "+n" is the small saves that were unanswered. "Lost" means that over 1% were, so that the p99 is infinite. A step in bold held.

| | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
|---|---|---|---|---|---|---|
| taken, s | 45 | 1,124 | 25 | 27 | 8 | 13 |
| 8 cores, 0.35 of the peak | **19/35** | **15/29** | **22/49** | **16/31** | **16/29** | **20/39** |
| 0.43 | **25/47** | 209/466 | **25/59** | **23/47** | **21/41** | **27/53** |
| 0.55 | 44/88 | | 40/115 | 36/71 | 33/63 | 51/94 |
| 0.69 | 109/230 | 51/106 | 74/156 | 75/164 | 56/105 | 137/850 +103 |
| one ring, 18,113 a second | | 201/399 | | | | |
| 23,900 | **23/41** | lost | **21/39** | **23/90** | **23/42** | **23/40** |
| 31,536 | **30/48** | | **26/46** | **32/61** | **29/49** | **34/73** |
| 36,226 | **39/95** | | **40/100** | lost | **46/96** | 190/435 +15 |
| 41,612 | lost | lost | 120/602 | 307/756 +2,495 | lost | lost |
| 22 cores, 5,000 a second | | **14/32** | | | | |
| 6,300 | | **20/52** | | | | |
| 7,937 | **17/31** | 201/464 +12 | **21/50** | **19/35** | **17/30** | **19/35** |
| 10,000 | **19/37** | | **23/49** | **21/41** | **20/39** | **22/41** |
| 12,599 | **24/46** | | **27/57** | **27/55** | **25/48** | 30/63 +2 |
| 15,874 | 37/76 | lost | 38/78 | 56/150 | 38/80 | 63/196 |

The host took 5 to 12 cores during the middle of "new 1", which says little of the code. It took 1.9 during the step of 36,226 in "new 2", and 0.4 in "new 3".

One ring holds a step less than it did. Near a limit the new build also leaves a few saves unanswered, where the old one only delayed them. [The fair rate](one-fair-rate.md) may be refusing them: we did not read their errors.
That rate changed again after these runs.

## The first version: `680981b5` and `9cd6b56e`

The peak, with the servers held to 16 cores once the files were loaded.

| | first 1 | new 1 | first 2 | new 2 | first 3 | new 3 |
|---|---|---|---|---|---|---|
| median/p99/worst p99 | never | 68/161/261 | 8,926/24,704/26,263 | 28/57/60 | 7,964/22,012/23,366 | 29/58/63 |
| operations unanswered | 1,005,751 | 0 | 107,691 | 0 | 63,242 | 0 |
| taken, s | 271 | 165, with the rows of size | 2 | 2 | 1 | 0 |

## Failures: `9cd6b56e`

`lab/stress/stress.py`, with seed 1, and four cases at once on 8 cores each. The targets ask for the median of three seeds, for which there was no time. The old build was not run.
Figures are needless waits in ms, at p99 but for the longest.

| the sick server | leads | is at the client's site | is only in the quorum | longest | leaders replaced |
|---|---|---|---|---|---|
| `healthy` | 9 | 8 | 9 | 12 | 0 |
| `pause-50` | 35 | 28 | 6 | 111 | 3 |
| `pause-150` | 50 | 51 | 7 | 222 | 3 |
| `pause-300` | 47 | 47 | 7 | 259 | 3 |
| `pause-1000` | 74 | 70 | 8 | 281 | 3 |
| `all-noisy` | 147 | 160 | 154 | 235 | 0 |
| `disk-100` | 18 | 9 | 9 | 21 | 0 |
| `disk-stalls` | 17 | 10 | 9 | 24 | 0 |
| `loss-1` | 123 | 175 | 30 | 479 | 0 |
| `loss-5` | 378 | 386 | 35 | 565 | 3 |
| `member-and-reads` | 100 | 48 | 6 | 243 | 3 |
| `secondary-and-reads` | 7 | 6 | 7 | 9 | 0 |

In the last two, plain reads at that site took 43 and 45 at p99, and fresh ones a needless 152 and 20.

| | worst p99 excess | worst p99 needless | longest | leaders replaced |
|---|---|---|---|---|
| `killed-leader` | 79 | 31 | 151 | 3 |
| `frozen-leader` | 146 | 94 | 249 | 3 |
| `lost-site` | 76 | 42 | 146 | 3 |
| `rolling-restart` | 112 | 112 | 269 | 34 |
| `two-slow-leaders` | 356 | 347 | 518 | 0 |
| `liar-and-lost-site` | 103 | 24 | 197 | 33 |
| `mute-heir-and-lost-site` | 96 | 7 | 176 | 5 |

`first-saves-f2` had a p99 excess of 24 for shared clients, and 20 for separate ones. `first-saves-f1` was not run.

A development build of `de8b3ac3` also ran `killed-leader` once, on a machine with a load average of about 140. It had a needless p99 of 602, and left saves unanswered.

## Size: `9cd6b56e`

[Sizing](../docs/run/sizing.md#millions-of-files) has the rows that ended. There were six minutes for them, so six copies of `lab/size.sh 20000000` ran at once, on 4 or 8 cores each, with `LIMIT_S` between 100 and 300.

**That was a poor choice.** They shared one disk, on which two states of 20 million files were being built. The rings of seven carried 1,282 and 1,539 of their 5,000 saves a second, and `ls -r` printed 460,000 names in 100 s.
We cannot say how much of that is the disk's. The 2.9 GB of `sync` is memory, and is a miss on any disk.

- `bulk` gave no figure: its first member did not vote within 120 s of its start, with 500,000 files. We have no log of it, and do not know why. `split` was to follow it.
- `projects` did not end within 120 s, so `keel ls` among 10,000 has no figure.
- `unchanged` and `waits` were stopped at six minutes. `built` and `drain` were not run.

## Round trips

The benchmarks have the rows with targets. Both sides ran on a busy machine, with all sites 200 ms apart. These also changed, from `569b872d` to `de8b3ac3`:

| | old | new |
|---|---|---|
| `keel cp` of 100 kB; `restore`; `mv -r`; `rm -r` | 3.7 to 3.8 | 2.7 to 2.8 |
| a mount: a lock and its release; `sed -i` | 2.6; 8.9 | 1.6; 3.3 |
| the site: a new folder | 3.6 | 2.6 |
| `keel sync` of ten new files | 3.9 | 4.9 |
| `keel ls` of the projects | 2.1 | 7.2 |

Python's `exists` takes 1.02, against a target of 1.1. The site's uploads have no figure, since the probe calls a route that now refuses its method.

## Next steps

1. Give each unused ring its own phase within the 4 s, and run the 1,000 processes again.
2. Run `away`, `wipe` and `bulk` alone, with `LOGS` set. Then find what `sync` holds for each file.
3. Read the errors of the saves that go unanswered near a limit.
4. Count the rounds of `keel ls` with no argument.
5. Run two more seeds of `stress.py`, and measure `cargo xtask tuned`, whose gain is still unknown.
