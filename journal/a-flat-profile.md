# A flat profile

**Decided:** a server asks for its code in huge pages. Passed checks are kept in two plain sets, a queue's lines in hash tables, and an ample disk is asked for its space ten times a second.
**Status:** holds. They took about a tenth off a server on a crowded machine, and less on an idle one. The targets for cost are still missed by far. **Code:** `server/src/code_pages.rs`, `proof/src/crypto/passed.rs`, `store/src/device.rs`.

## The problem

A model's study had held twice the load with a few small trials. After a round of work, [the peak cost what it had](figures-of-0-3.md). Most of those trials were not in the build that was measured:

| the study's trial | in that build |
|---|---|
| Follow a ring only where it is read | Half. Reads go to the member, but [each site's keeper still replays](a-secondary-is-a-cache.md). That moved work from secondaries to primaries. |
| A guided build | No. The figures were of release builds. |
| Code in huge pages | No |
| A witness gets no content | Not at the peak: clients sent 2.0 to 2.6 copies of a save. |
| Small content is written once | No |
| No acknowledgement of votes | [No](late-acknowledgements.md) |

Its doubling was also on 4 cores, where more of the cost is fixed. The round added little that a profile shows: of a primary, 1% for asking the disk for its space, and 1% for keeping final blocks on disk.

## Where the time goes

This is `perf` with frame pointers, at 0.35 of the peak, with the servers on 8 cores of a crowded Xeon. Primaries took 5.2 cores, and secondaries 1.9. The rest of each is in pieces under 3%.

| percent | primaries | secondaries |
|---|---|---|
| executing blocks | 12 | 28 |
| users' signatures | 8 | |
| signatures of votes, attestations and certificates | 7 | 13 |
| reading, decoding and admitting | 11 | 12 |
| encrypting and writing | 9 | 8 |
| taking and counting votes, and making blocks final | 7 | |
| the reads thread; answering reads | 16 | 10 |
| the log and the packs | 5 | |

At 0.43, a save's 53 ms were 21 for three hops, 7 for its block, 6 for intake, 6 for execution and 8 around the syncs. Most of that is waiting for a pass or a core.
A short run overstates the secondaries: after 20 s they took 1.6 cores, probably since a follower stays at the prompt pace for 10 s after its last read.

## What each change gains

Two clusters ran side by side on the same 8 crowded cores, at 0.04 of the peak. Each row is one such run, in cores.

| against the build before | primaries | secondaries | clients |
|---|---|---|---|
| the sets, the hash tables and the disk's space, not run apart | 1.97 to 1.90 | 0.93 to 0.89 | 0.97 to 0.91 |
| those, and code in huge pages | 2.13 to 1.94 | 0.98 to 0.88 | 0.93 to 0.82 |

So huge pages give about 6%. They need a kernel and a file system that have them for files, and a program whose segments are aligned. We saw them on Linux 7.3, and did not link the packages.

On an idle AMD EPYC, release builds ran in turn. Cells are the median/p99 excess in ms. The cores are full in the first row, so a gain shows as a shorter wait.

| | before | after |
|---|---|---|
| 0.435 of the peak on 8 cores, for 8 s | 30/63, 20/39, 24/45 | 22/42, 19/35, 19/36 |
| one ring, 25,000 saves a second, for 5 s | 22/45, 23/62, 25/64 | 22/48, 23/40, 22/43 |

The ranges overlap in both rows, so three runs do not prove that gain.

## The guided build

The same machine ran that code with a profile and without, trained as `cargo xtask tuned` does.

| | release | guided |
|---|---|---|
| 0.548 of the peak on 8 cores | 27/66, 47/106, 31/60 | 30/63, 26/55, 28/54 |
| the same: clients' cores | 6.6, 6.7, 6.5 | 6.4, 6.0, 6.1 |
| one ring, 36,225 saves a second | 46/218, 40/235, 31/103 | over 1% unanswered, 32/150, 34/117 |
| processor time of both, in s | 453, 439, 421 | 408, 410, 417 |

The host took 4.4 cores during the run that lost saves.

## What failed, and wrong guesses

- **That huge pages gained nothing.** The first pair of clusters gave equal figures. An earlier run had made the control's file huge too, and the kernel then maps it so for every process. A small server therefore unmaps its code once it has refused huge pages.
- **Other ticks.** We tried no spacing for lateness, blocks a third as far apart, half the least tick, and shorter turns. On the crowded machine one setting gave medians of 44 and 63 ms, so the runs showed nothing.
- **Tables for the voting keys, with scalars of half the length.** We estimate 1.4% of a primary before their cache misses. Not built.

## The limit

Nothing is over a sixth of a primary, and ticks spend each saving on shorter waits. Two and a half times the load would need less protocol: keepers that do not replay, fewer than seven checks of a user's signature, or votes without signatures. Each gives up a promise.
