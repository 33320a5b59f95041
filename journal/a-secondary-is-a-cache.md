# A secondary is a cache

**Decided:** a secondary takes certified headers, and fetches the nodes that it lacks (rule Q10). One at each site, the *keeper*, still replays every block, on a partial map. A busy ring is read at the site's member, away from its home.
**Status:** holds, with [SE2](bugs/SE2.md)'s rule for what a recovery is shown. It saves far less than we hoped, and a keeper of a huge ring is dear. It amends [the trees of secondaries](the-trees-of-secondaries.md). **Code:** `reads/src/cache/`, `reads/src/mirror/caching.rs`, `proof/src/map/trail.rs`, `client/src/core/read/busy.rs`.

## The problem

A secondary copied a ring's whole map before its first read, and executed every update, read or not. At full size that is 50 to 110 GB.

## What two promises demand of a cache

We meant that no secondary should replay an unread ring. Two promises stood in the way.

- **A recovery goes on from a secondary's state, and not only from its certificate.** With headers alone, rule R1 would still show that disks are old, but a lost `unshare` or snapshot would stay lost.
- **A site with no member reads while it is cut off.** Its readers' floors are at the newest header, and each header has a new root. So the paths to all that it has cached must be known under that header, and so must the names that a listing shows.

| how a site could keep that | why not |
|---|---|
| A log of blocks on disk, which a recovering member replays | It is the only way to execute nothing. But it has a hole after every absence, is of no use to a secondary that is newer than the backups, and does not help a site that is cut off. A day of the peak is as large as the map. We estimate that it would save 2.5% of all servers' time over the last row. Not built. |
| The parent sends the new nodes | We estimate 4 to 5 kB an update, which adds half to what a member sends, and is 15 times the blocks across the wide area. Not built. |
| Replay on a partial map, in batches while nobody reads | Chosen. A member's old disk has the old nodes, and the keeper has the new ones. |

So with two secondaries a site an update is still executed 15 times, and the aim of 9.1 is missed. With three or more it was 23 times, and is now 15 and once for each further secondary that is much read. These are counted from the rule, and from a test of who is sent blocks.

A keeper that starts, or has skipped blocks, walks the map newest first, for at most 256 MiB. For a small ring that is still a copy of the whole map, though no read waits for it. The catalog is still copied whole.

**What is weaker.** A recovery needs the changes since the backups to fit in the cache, and in those 256 MiB if the keeper is newer than the backups or was away. Otherwise we expect `recover` to stop and say to name that secondary. We did not run that. An unread keeper may lack the last 500 ms of saves, though no other kind of update.

## Fetching

A read's fetch names the whole read, so one round trip brings every level and a listing's leaves. By hash alone, a page would take 60 round trips. The answer is only *offered*: a node is stored if our own lookup reaches its hash.
A replay names nodes by hash and path, since a parent finds its unflushed nodes only from a root. That needs no index.

## Figures

Three runs of each on an idle machine of 32 cores, in turn, in the development profile. The four loads ran at once, each on its own cores, and kept every promise. Waits are in ms.

| | secondaries' cores | primaries' | median plain read | its p99 | saves' median excess |
|---|---|---|---|---|---|
| `peak.toml --load 0.3`, 6,000 files: before | 2.74, 2.78, 2.83 | 6.23, 6.29, 6.12 | 8.5, 7.3, 5.5 | 86, 85, 82 | 29, 27, 22 |
| after | 2.07, 2.16, 2.16 | 6.71, 6.53, 6.52 | 4.4, 4.4, 4.4 | 80, 84, 83 | 24, 25, 25 |
| `quiet.toml bad-caches.toml`: before | 1.53, 1.49, 1.50 | 2.27, 2.31, 2.30 | 10.8, 9.6, 9.7 | 165, 90, 94 | 48, 34, 34 |
| after | 1.29, 1.30, 1.24 | 2.43, 2.45, 2.47 | 7.1, 7.9, 6.1 | 88, 92, 88 | 31, 33, 24 |
| `quiet.toml many-secondaries.toml`: before | 2.71, 2.67, 2.77 | 2.36, 2.56, 2.57 | 7.8, 6.1, 6.6 | 79, 87, 89 | 51, 34, 33 |
| after | 2.16, 2.21, 2.21 | 2.91, 2.85, 2.92 | 4.5, 4.8, 4.1 | 81, 82, 84 | 25, 28, 22 |
| `hot-file.toml --load 0.5`: before | 0.86, 0.86, 0.87 | 0.41, 0.38, 0.39 | 1.7, 1.5, 1.6 | 724, 9.5, 9.8 | 5.3, 4.7, 4.9 |
| after | 0.87, 0.82, 0.83 | 0.40, 0.37, 0.39 | 1.8, 1.4, 1.5 | 12.4, 9.1, 9.0 | 5.2, 4.6, 4.3 |

At the peak's mix the secondaries save 22%, the primaries pay 5%, and all servers together save 3.5%. With 400 secondaries the primaries pay 14%. We think that both come from the reads that go to members, but did not run the parts alone.
The worst p99 of the spread under `bad-caches.toml` was 490 ms before, and 473 after.

On a busy machine, a new secondary of a forged ring with 4 million files answered a read by itself 0.8 s after its start. We had no disk for 100 million. The first read's work grows only with the map's depth.

**A keeper of such a ring is dear.** At 500 saves a second it took 0.3 to 0.6 cores while it filled, and only 431 of 20,000 reads went to it. We think that it had fallen behind, since only each single push had a limit on its wait. The backlog now counts too. That run was not repeated.

## What went wrong on the way

- **A cold replay gave up every two seconds.** It fetched one level for each round trip, and each skip left it with no upper nodes again. A parent now adds the recently changed branches below the root. Skips fell from 61 to 1, also because an unread keeper waits longer.
- **Sending every read away from home to the member** took the secondaries out of most tests, and is of no use for a quiet ring. The client now judges by the headers' counts of updates.
- **A spare behind two slow followers held its reads,** where it used to decline them: a p99 of 343 ms, against a bar of 200. It now waits 80 ms for a neighbour.
- **A fill trusted a stored state that had never been filled** ([SE1](bugs/SE1.md)).
- **Two slow paces in a row doubled the lag,** and followers left honest parents.
- **A state whose terms cannot be read passes for a fork,** so a keeper fetches those before it skips.

## Two trials that failed afterwards

Both passed or failed by their seed, so each cure was judged on six seeds of `cargo xtask sim caches`.

**A late follower abroad was never passed over.** At the site with no member, with two slow followers at every site, reads took 376 ms for 11 s. The client had passed over its own site, and asked the follower at the nearest member's.
A late read then hedged to its own site, in case that was cut off. That was slow too, so no hedge won, and only a hedge that wins counts against a server. The hedges also spent the tokens without which the sound spare is not tried.
A read now suspects that it is cut off only if a server that it asked is silent. The worst p99 of six seeds is 184 ms, against a bar of 200.

**A follower served a header 2 s old** under a parent that drops half of its messages. It had begun to replay, and each lost fetch held its pushes for a second. An answer in between cleared the count of failures.

| cure, each on top of the last that was kept | seeds of six that meet the bar |
|---|---|
| Leave a secondary that ignores one such fetch, and stop waiting for a parent that was left | 4 |
| Ask a parent on probation for the prompt pace. Not kept. | 4, with the same figures |
| That, and count the lag that a parent has already had against its slow pace. Not kept. | 3 |
| Fetch again as soon as a push is seen to be lost, and count that as a gap | 6 |

The two that failed came from a wrong guess, that the liar hid in the slow pace. The followers had readers, and so the prompt pace already.
A minute's ban for an ignored fetch was not built. An honest parent is that late when its member is, and each child would then become a keeper at that member.

**Two of the table's 32 rows still miss,** on three seeds of the full length. In both, each site's first secondary is faulty, and a child trails the ring at some moment late in the run. No read's p99 passes 77 ms.

| row | the last lag past the bar, after the fault | before these cures |
|---|---|---|
| `1 of 4: SlowFeed 300ms` | 15.0 s | the same, with a p99 of 376 ms |
| `1 of 4: ReplayOld` | 14.4 s | failed the short run too |

We did not trace them. We think that a parent which is 300 ms late passes for the slow pace, and is found only when readers come, which takes longer than the 200 ms that the trial allows.

[A later patch](a-flat-profile-waking.patch) had a follower probe a member as soon as readers come, and leave a parent that is 50 ms behind it. Both rows still missed, at 14.4 s, which is before readers come. So an unread follower also trails by over 700 ms at times. Not kept.
By our reading, probes and slow pushes both come every 500 ms, so some followers always probe at the phase that hides the lag.

## The tests that had become weaker

A second model read them again.

- **The storm with a power cut** has its cut back. Its seed no longer damages an index, but a test in `seats/restores.rs` does that on purpose, to each member.
- **The slow parent** was tested only for a fill. A secondary still copies the catalog, and no test failed without the rule that leaves a slow parent then. The old test is back, on the catalog.
- **The trial of caches** runs with read followers, at the old bar, and with unread ones. Those may lag by 500 ms more, as rule Q10 allows, and must meet the old bar 200 ms after readers come.

## Limits, and next steps

1. Measure the keeper of a huge ring on an idle machine. Each round of a replay repeats the dry runs of all that waits, and should keep their progress.
2. Try 128 updates a second in `busy.rs`, and no such rule at all, to see what each part gains.
3. A child ring still has its parent's ranking. Its own needs the new keeper to hear of it from the catalog. Each ring's chunks still go to one secondary, so misses with 24 secondaries a site were not measured.
4. A search for erased content drops each cached chunk whose version is in no node that the cache holds. A large, old file in a huge ring is then fetched again.
5. Fetched nodes are not checked against their places. Walks skip those that do not fit, and a scan refuses an empty leaf. But a ring whose keys are stolen may still make a secondary's replay panic. Nobody has tried.

## Beside the protocol's rules

The protocol leaves out these reasons and details, which still hold.

- **Q10.** Whoever copies a keeper's state in a recovery finds the older nodes on its own disk.
