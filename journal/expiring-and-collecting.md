# Expiring versions, and getting the space back

**Decided:** versions expire as part of execution, a pin protects the chunks of blocks in flight, and a pack is rewritten once a third of it is waste.
**Status:** holds, but a member that is copying collects nothing. A version's age now leaves out the leaps of its ring's time ([B7](bugs/B7.md)). **Code:** `execution/src/retention.rs`, `chunks/`, `store/src/chunks/`.

Until this, every version stayed for ever, and so did every chunk of 64 KiB or less. There were three problems: which
versions go, which chunks then go, and how a pack file shrinks. The options in the tables were weighed on paper. Only the
last of each was built.

## Which versions go

Expiry changes the state, so it is part of execution, and every member and secondary pays for it on the path of a save.

| | why not |
|---|---|
| a queue of old versions, ordered by when they expire | one more insert for every overwrite; a new limit reorders it, and a split has to sort it by path |
| a sweep of the whole ring, all the time | reads cold nodes for ever, mostly of projects where nothing is due |
| **a queue of projects, each swept when it is due** | reads each old version up to eight times, and is up to an eighth of the limit late |

Age runs from when a version was replaced. Counted from its save, overwriting a file that is a year old would lose the old
one at once. The time of the next newer version stands in for that, so nothing more is stored.

What a save does pay for is the project's ledger, which quotas need: one small leaf for each project in a batch.
`map_speed`, before and after e9a047b, best of five on a crowded machine, in µs for each update:

| batch of | 1 | 10 | 50 | 1,000 |
|---|---|---|---|---|
| before | 29.9 | 18.5 | 17.7 | 14.6 |
| after | 31.2 | 19.5 | 17.8 | 14.8 |

Single runs differed by up to half, so this shows only that the cost is small. The example has one project, and no sweep that is due.

## Which chunks go

The reconciliation already found the chunks that no version names. It spared small ones, because a block that is not yet certified
may save the same bytes: the disk finds its copy and writes nothing, the member votes, and then the copy is collected.

| | why not |
|---|---|
| lease small chunks as large ones are | a write to the index for every save, on the ring's thread |
| the ring tells the chunks part of its blocks | the message races with the discard, and the vote does not wait for it |
| **pins in the store's memory** | an insert into a set for every save; a restart must make them again |

A pin lasts until the ring has checkpointed past its block and the chunks part has heard of that. From then on a reconciliation that is under
way counts the block as met. A state copy pins its whole range. `crates/sim/tests/retention.rs` has a scenario for each of
these four rules, and each failed with its rule taken out. One failed before we took anything out: see
[bugs-found.md](bugs-found.md), on the restarted member.

We first thought of chunks with no lease as having nothing to lose. But a rebuilt index has forgotten its leases, and some
may back a live receipt. It now marks every chunk that it finds, and the reconciliation gives those a full lease.

## Two leases

A large chunk was leased for 48 hours when it was uploaded, and a lease never shortened. With the defaults,
`churn 1000 512 2 12` grew by 62 MiB in each of ten minutes, which is all that it wrote, to 1,123 MiB for 500 live. The run below
that levelled off had `upload_minutes = 10`. An operator who sets ten seconds of retention expects neither.

| | why not |
|---|---|
| a short default | a laptop could no longer resume its upload the next morning |
| the client renews a short lease | the same, and an upload of 100 GB renews 100,000 chunks every few minutes |
| a save cuts the one lease down | the ring's time can be lower after a restart, or in the other half of a split, so that could cut into a receipt |
| **two leases** | eight more bytes for each chunk, and two more writes to the index |

One lease was doing two jobs. The receipt's is a promise: it never shortens, but it need only outlast a request, so it is now five
minutes. The upload's is a convenience: it is long, and it ends when a saved version names the chunk. If another upload was counting
on that very chunk, and the version expires first, that upload fails and saves nothing; running it again sends what is missing.

## How a pack shrinks

A hole frees only whole blocks, so it does nothing for a chunk of 1 KiB. A pack is rewritten once a third of it is waste.
It is walked from label to label. Searching it for chunks, as a restart does with a pack's tail, could mistake a user's file
that holds a pack for the real thing, and skip a live chunk. If anything but a label or zeros turns up, the pack stays.
A hole keeps its label, since [a power cut can leave a hole half made](bugs-found.md#a-power-cut-kept-a-pack-from-being-rewritten).

## Measured

`keel demo -- churn FILES KIB SAVES_A_SECOND MINUTES` overwrites random files of an f = 1 project that keeps versions for 10 s,
and then reads all of them back. Each figure is the range over the ring's four members, by `du` and resident size once a minute.
No save and no read failed.

| load | live | written over it | data folder | memory |
|---|---|---|---|---|
| `25000 32 60 31`, first 10 minutes | 781 MiB | | up to 1,207 MiB | 242 to 282 MiB |
| the same run, last 11 minutes | 781 MiB | 3,488 MiB in all | 1,004 to 1,161 MiB | 237 to 272 MiB |
| `2000 256 1 20`, `upload_minutes = 10`, last 11 minutes | 500 MiB | 300 MiB in all | 547 to 685 MiB | 207 to 243 MiB |

So disks stayed under 1.6 times the live data. In a third run, `3000 16 250 3`, all four members were killed at once seven
times while 26 packs came and went. No save failed, and every file was read back.

With two leases and every default, `10000 32 40 30` and `800 1200 1 30` ran side by side, 1,250 MiB live:

| store | data folder | memory |
|---|---|---|
| nodes in the index, minutes 16 to 25 | 1,515 to 1,657 MiB | 183 to 256 MiB; no member gained more than 9 |
| nodes in segments (`17a4067`), minutes 10 to 30 | 1,432 to 1,649 MiB | from 201 to 348 MiB, up to 360 to 501 |
| the same with `memory_bytes` of 128 MiB, minutes 5 to 9 | 1,411 to 1,836 MiB | from 180 to 199 MiB, up to 192 to 216 |
| a later build of that store, minutes 10 to 29 | 1,445 to 1,664 MiB | from 213 to 324 MiB, up to 351 to 436 |
| beside it, with dead nodes evicted (`35342e9`) | 1,439 to 1,657 MiB | from 183 to 273 MiB, up to 229 to 281; no member gained more than 7 after minute 22 |

The first run shared its disk with other work, which filled it: 11 large saves were declined, and after 25 minutes the run ended. In
the others nothing failed. **With the newer store, memory was at first not flat.** Every node that is written enters a cache
of 192 MiB. The older store knew when a node died, and evicted it. The newer one did not, so the cache filled with the dead.
The collector's walk names every live node, and now evicts the rest. Two members still gained 40 to 50 MiB between minutes 10 and 22,
half of it around minute 20. We do not know what that is.

## Keeping up

A reconciliation went at 1,700 versions a second, and packs were scanned at 20 MiB/s, which frees 5. Peak load drops more than either. A faster fixed
pace would be wasted on most rings, so a pass now earns 16 steps for each update that its ring certifies (771fb51). Rewriting is paced by
what it copies, so it frees more when it falls behind and finds emptier packs.

`400000 3 5000 7` wrote 6 GiB over 1,171 MiB of live files. A crowded machine made 3,400 overwrites a second of the 5,000 offered, and none failed.
From the second minute to the tenth the largest member's packs stayed between 1,691 and 2,178 MiB. With the map, the index and the log, its folder was
at most 2.5 times the live data, so files this small, replaced this fast, miss the bar of twice.

### At the peak's rate

Under 3,000 overwrites a second the chunks part took 29% of a primary's CPU, mostly in lookups of the index. A pass began whenever an eighth of the bytes had been
dropped, and it checked that every version's chunk was there, and then looked up every chunk's lease. Collecting needs neither. Now:

- The passes that dropped versions cause only collect. They mark a file of one chunk as needed without looking it up. The hourly reconciliation still checks.
- One scan finds the leases of a page of chunks.
- A pass earns 32 steps for each update, and the rewriting of packs pauses for 4 ms in place of 8.
- A discard or a lease no longer makes a system call of its own. The next sync writes it out.

We did not measure the chunks part's share again under the same load.

`churn 400000 6 5000 30` then made nine million overwrites of 2,343 MiB of files, with the folders in memory. The machine's load average was between 49 and 1,040, so they
took 38 minutes, at 3,950 a second. None failed, and every file was read back.

| a member's whole folder, once a minute | MiB | times the latest versions |
|---|---|---|
| members that kept up, for the first 31 minutes | 3,614 to 4,794 | 1.5 to 2.05 |
| the same in the last seven, while the client made up for lost time | 4,676 to 5,660 | up to 2.4, or 1.8 with the 757 MiB of old versions that were kept at the end |
| the member in Boston, at the end | **28,599** | 12 |

**A member that cannot catch up never collects.** Boston fell behind several times, and for the last 15 minutes did not come back. A copy pins all of a ring's chunks, so its
disk grew by up to 3.7 GB a minute. Its log from an earlier spell shows one copy after another. By reading the code: its peers keep about 2 s of blocks at this rate, a fetch brings 2 MiB
in a round trip, which is 22 MB/s from Europe, and the ring wrote 24 to 30 MB/s. So neither a copy nor the fetches after it get near enough. [The fetches have since been mended](catching-up-with-a-busy-ring.md), and
the figure of 2 s was wrong.

## What it does not do

- A large file stays for five minutes after its save. A project that rewrites all its data faster than that takes over twice its size.
- A member that restarts between a save and filling it in, or that mends a chunk, keeps those chunks for the upload's 48 hours.
- An open pack is not rewritten, so up to 128 MiB of waste waits for each part. That shows with little live data: the third
  run ended with 160 MiB of packs for 47 MiB.
- A download of a version that expires meanwhile may fail. It never gives wrong bytes.

## What no rule on time can give

This is the limit of rule H5. Compare two runs. In one, the cluster is off for a year. In the other, it restarts at once with all its clocks a year ahead. The ring has the same inputs in both for as long as the clocks stay wrong, and certifies the same headers.

- A version of a day's true age must stay in the second run, and one of a year's must go in the first. So any rule that makes up for an outage after some time erases versions early if the clocks are wrong for that time. H5 keeps them.
- A year on, a reader with no floor is shown one of those headers by a secondary, and cannot reach the members. In the first run the header is seconds old, and a plain read must succeed. In the second it is a year old. The reader has the same
  bytes and the same clock in both. So no plain read can be sure of a header's age beyond the error of the clocks that stamped it. A fresh read can, and so can a floor or an announcement from after the error (H7).

## Beside the protocol's rules

The protocol leaves out these reasons and details, which still hold.

- **H6.** A jump of the clock may be right, as after a suspension, which is why a member stops doubting it once its rings have moved on too.
