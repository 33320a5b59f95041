# The long campaigns: seeds, planted bugs and fuzzers

**Decided:** planted bugs share one build, each behind a switch that exists only in a scratch copy. A storm's operator names the secondaries that `recover` blames.
**Status:** holds. **Code:** `xtask/src/mutants/`, `sim/src/storm/disaster.rs`, `fuzz/`. A model ran and diagnosed all of this, and nobody has reviewed it.

All times are processor time on a crowded machine, and vary by a third.

## Seeds

The goal was 10,000 disasters and 10,000 other storms. All ran, but on five commits, since they took two hours. Every disaster passed.
Disasters count from 9000000, and every other one ends with a restore. The others count from 9100000 (`any`), 9200000 (`forgeries`), 9300000 (`handovers`) and 9400000 (`full-disks`), in the ratio 2:1:1:1.

| commit | disasters | others | failed |
|---|---|---|---|
| 2972340d | 42 | 44 | 0 |
| db6a6088, with the storm's new operator | 538 | 536 | 0 |
| 9410ab2a | 2,615 | 2,618 | 2 |
| 2e679666 | 5,040 | 5,041 | 5 |
| ace76ca0 | 1,765 | 1,761 | 1 |

No seed lost data or gave a wrong answer.

- **Seed 9000001** failed at first as [7801363](storms-of-restores.md) once did, and is counted above by its second run. `recover` rightly said to name a lying secondary, and the storm's operator never did. It now does, if the storm has restored disks and every blamed server is a lying secondary that is not named yet. Seed 7801363 itself had come to pass without that.
- **K110: seeds 9101309, 9300432, 9300459 and 9401139.** After a power cut, two rings end their roll calls at 5 s, and a third does not. The two resume only at 10 s, just after a listing has given up. That fits rule R2's wait for a server's other rings, which is a rule of safety. It is not fixed. Seeds 9103880, 9401217 and 9401251 fail with the same message, and were not traced.
- **K111: seed 9101857.** Two members lose power and a third its disk, at f = 2. One of the two then fails the check that it votes again. It has every block of its project's ring to the end, but its roll call in the catalog is never seen to end. We did not find out whether the system or the check is wrong.

| build | an ordinary seed | a disaster |
|---|---|---|
| fully optimised | 0.93 s | 4.8 s |
| with mimalloc, and one memory of good signatures for all nodes | 0.55 s | 3.0 s |
| also guided by a profile, and without debug assertions | 0.41 s | 2.5 s |

In the first profile the curve took about 24% and the allocator 8%. We did not time those two changes apart. Only mimalloc has landed. [The shared memory](long-campaigns.patch) grows without bound and lies in the verifier that ships, so it was applied to the sweeps' builds alone.
Its first version changed the digests of 5 in 8 seeds: the simulator charges for the hash that a batch of signatures takes, and the patch skipped that. We threw those runs away. With the hash put back, all 8 digests agree.

The earlier guess about slow seeds was right. Four of six slow disasters wait 600 s for a job that has already ended. We kept that, since it also tests an idle cluster.

## Planted bugs

`cargo xtask mutants` could not run. Four patches no longer compiled, and the scratch copy lacked a file that the cluster tests include. It also took a build for each of 1,173 bugs, about a minute each for the larger test programs.

Now a patched function keeps its sound body, and runs the patched one if the environment names that bug. 1,161 fit one build of about 3,000 s, and their tests, with and without the bug, took 25 minutes of real time on seven threads.
Four survivors were planted again alone, and survived there too.

| on dff794d4 | bugs |
|---|---|
| caught at once | 1,122 |
| survived, and are caught now | 15 |
| **still survive (K112)** | 24 |
| patched a constant, now patch its use, and are caught | 5 |
| need a build each, and **were not planted** | 7 |

Of those that were added up to two hours into the run, 16 were caught, and 4 need a build each and were not planted. Later ones were not planted either.

Why the 15 had survived:

- **A test that tested nothing.** The forgery with retired administrators' keys named no era, so it was refused for that. With the era, the real defence refuses it.
- **Two defences for one rule.** `time_never_falls` also implies `descends`, and a forked chain also fails to extend ours. Those two patches now take out both.
- **Another test had taken over,** for four.
- **The scenario no longer depended on the rule,** for eight, which have new tests or assertions. We did not trace what shields each.

The survivors' tests still pass, and the code that they patch is still there. We have not shown for each whether that code is needed: `introduction-gives-up-on-a-restarting-catalog`, `rotation-gives-up-on-a-restarting-catalog`, `job-gives-up-on-a-restarting-catalog`, `propagation-status-ignores-a-lost-change`, `recovery-fetches-a-late-lock`, `recovery-overlooks-a-running-epoch`, `recovery-ignores-a-checkpoint`, `recovery-fetches-only-the-last-choice`, `a-look-up-counts-against-the-servers-time`, `purge-is-left-to-a-ring-that-has-split`, `unsaved-uploads-end-on-an-old-count`, `upload-waits-out-a-lying-entry`, `failed-read-blames-nobody`, `stallers-take-all-the-time`, `overload-a-pause-is-added-to-the-wait`, `first-use-of-a-name-takes-the-cache`, `h4-dropped-orphans-are-forgotten`, `liveness-lost-votes-wait-out-the-backoff`, `liveness-a-members-junk-is-timed`, `liveness-liar-hurries-without-limit`, `l2-relayed-request-stays-best-effort`, `survivor-ignores-its-copy-of-the-catalog`, `m6-followed-state-is-not-used`, `s3-copies-a-stale-source`.

Not planted: `liveness-no-grace-for-a-hiccup`, `recent-blocks-bounded-only-ring-by-ring`, `u4-staged-is-walked-after-files`, `replaced-server-takes-its-seat-back`, `transfer-holds-more-than-is-promised`, `rekeys-forgiven-within-the-hour`, `w18-forgery-uses-up-the-attempts`, `a-lost-proposal-is-long-awaited`, `blocks-on-their-way-are-fetched`, `a-long-step-is-never-forgiven`, `a-crowd-never-rests`.

### The second run

All 1,438 ran on 30d0e7b7, and the run was stopped in its last phase. Of the 1,422 that shared a build, 42 survived. The other 16 needed a build each.
Fourteen of those now patch a constant's use, or one function, and so share the build. All fourteen are caught. `u4-staged-is-walked-after-files` and `sync-trusts-a-stamp-in-an-overlay` cannot, since two functions use each constant.
[K112](bugs/K112.md) says what became of each survivor, and its list replaces the two above.

`another_ntfs_disk_deletes_nothing` failed in that run with no bug planted. It is not flaky: it mounts a `/dev` of its own, which hid the program, since that run's build lay in shared memory below `/dev`. With the program elsewhere it passes, and catches its bug.

Running whole test programs against each survivor found a test for only four. Short tests of one part did far better, and build in seconds.

## Fuzzers

They had stopped compiling when a field was renamed, since `cargo xtask check` does not build them. It still does not.

Citations had a target. Six are new: `epoch_pages`, `address`, `cursor`, `listing_token`, `mount_journal` and `sync_record`. Each of the 16 ran for 600 s of processor time, on db6a6088 with these targets, and **none found anything.**
`mount_journal` damages true journals, and does not forge frames with good checksums.
