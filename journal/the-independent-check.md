# The independent check

**Decided:** a model that wrote none of Keel records what users see under faults, and judges the records with a separate checker.
**Status:** a record of those checks, each of the code of its day. **Code:** `audit/`.

A model that wrote none of Keel listed its promises, recorded what users sent and got back under faults, and judged
the records with a checker of their own: [audit/](../audit/README.md). No run lost a saved version or forked a file.
Reads went backward through the S3 gateway, which is mended. Several runs left updates without an answer, most of them on
a starved machine. Two bugs in uploads came of that, and some weak spots that are still open. [The last check](#the-last-check)
had two failures, neither of them a wrong answer.

## The promises

From what Keel was asked to do, the README and `docs/`. The rules are functions in `audit/check.py`.

| promise | made in | judged by |
|---|---|---|
| A saved version survives f faulty members, a lost site and any power cut, and splits and moves. | requirements, operations | `saved_versions_survive` |
| A version goes only when it was replaced, and then erased or over a limit. The latest never goes. | requirements, operations | `only_retention_removes` |
| What is erased is no longer served, nor what has outlasted its limit. | operations, cli | `retention_removes` |
| A file has one order of versions, deletes included, and a number has one content, by any tool. | requirements, s3 | `one_order_of_versions` |
| Forged or damaged bytes are never returned, whole or as a range. A failed download leaves no file. | requirements, cli | `nothing_is_forged` |
| A refused update never applies, and `keel outcome` tells the truth. | guarantees, cli | `nothing_is_forged` |
| An update applies at most once, and only if its condition holds, be that a version or an ETag. | requirements, s3 | `updates_apply_at_most_once` |
| An SDK's retry gets the first success, through a gateway that was killed, or through another. | s3 | `updates_apply_at_most_once` |
| A user's reads never go backward within a ring: across files, listings and absences, and across the commands and gateways of one profile. | requirements, s3 | `reads_never_go_backward` |
| A fresh read reflects every update saved before it began. | requirements | `fresh_reads_miss_nothing` |
| A plain read is no older than `--max-stale` and 3 s. | guarantees | `plain_reads_keep_their_bound` |
| What `keel sync`, `aws` or `rclone` copied in, the others copy out unchanged. | cli, s3 | `folders_come_back` |
| Within a ring, `mv` is seen whole or not at all, even if it is killed or races another. | cli | `moves_are_atomic` |
| `project rm` removes a project or leaves it whole, and loses no save that races it. | cli | `removals_are_all_or_nothing` |
| Once `share` or `unshare` has succeeded, it holds for updates in every ring of the project. | operations | `rights_hold` |
| An add, split, rebalance, drain, replace or recover succeeds, if it is run again when interrupted. | operations, runbook | `orders_are_carried_out` |
| No honest server is proved a liar. | guarantees | `keel status`, after the storm |
| A user who can reach a quorum gets a definite answer, during splits and moves too. | guarantees, operations | `updates_get_answers` |
| Without a quorum nothing forks, and a recovery loses nothing and reuses no number. | requirements, runbook | the runs `partitions`, `recovery` and `storm` |
| A wiped primary is admitted again by itself. We allow it 20 s. | runbook | the runs `return-f1` and `return-f2` |

Promised, and not checked here:

| | why not |
|---|---|
| The certificates themselves, exported ones, evidence, stolen keys, a change of administrators, hostile clients, wrong clocks | The record has no signatures, and its users are honest. These are left to Keel's own tests, the simulator and the planted bugs. |
| That 2f+1 members hold the bytes, the scrub, challenges, that space comes back, bounds on memory, a secondary's limit on clients, mismatched formats | A user cannot see them. Power cuts and lost sites test the first by its effect. |
| The order of reads across projects of one ring | The record does not say which projects share a ring. |
| `mv` between rings, `verify`, `sync --delete`, that a download stays in its folder, quotas, revoking a user, rights to read, how long a request and its outcome last | The recorder does not try them. It could. |
| S3's listings, checksums, conditions on reads and copies, deleting a version, suspended versioning, two gateways that race, HTTPS | Likewise. `cargo xtask s3` has Keel's own tests of the gateway. |
| Rolling restarts, that a drained server is seated again only as the plan says, and that a profile outlasts a power cut | No run does these. Users' commands and gateways are killed, but their machines keep power. |
| That plain reads go on without a quorum, and every figure of speed, with what a liar costs | No rule demands an answer to a read before the audit, or times one. The lab does. |

## Can it fail?

The self-test doctors a true history in 47 ways. And `power-all` was run once with `fsync` made to do nothing from just
after the run's start: both checkers then found thousands of lost and conflicting versions.

The record of a storm that had passed, with 21,999 lines of commands and S3 calls, was then doctored one line at a time. There were sixteen kinds of
change, such as a version lost, gone early or served late, other bytes, a number used twice, a condition ignored, and a read one version behind.
Each was made at five lines drawn from those where it is a breach. The right rule caught all 80.

## The runs

The load is `quiet.toml` with large files, listings, ranges and old versions added. Both checkers judged it. Only ours judges
the `keel` command's records. The first build is from before "Space blocks, syncs and wake-ups by how busy the server is".
The second has splits and the first fix, and the third has both fixes.
The machine had 32 cores and a load average of 65 to 310 from other work for all
but the last runs, so the waits say little.

**`audit/run.py all`, first build: all 33 runs passed.** That is flood, bad disks, bad caches, twelve kinds of fault on the
busiest leaders at f = 1 and f = 2, the returns, the recovery, and the three quick runs. Updates went unanswered only at the
flooded site (8), and in `recovery` (461), where none is owed. The quick runs passed on the second build too, in 127 s.
Seventeen runs had to be started twice: their working folder had been deleted, and a server panics if it starts in such a folder.

By the lab's own note, a wiped primary voted in all its rings again after 2.0 to 4.1 s in five runs. At a load average of 300 it took
19.0 s, which its log bears out.

**`audit/machines.py`.** Each site has a network namespace and a disk that drops what was not synced. Every run ends with a
power cut everywhere and a second audit. The `keel` command runs beside the lab's load.

| run | build | saved, of the lab's load | lost or wrong | unanswered updates | longest save |
|---|---|---|---|---|---|
| `power-all`: three cuts of every site | first | 13,176 | 0 | 0 | 33.0 s |
| | second | 14,756 | 0 | 0 | 4.2 s |
| `power-random`: 1 to 3 sites every 4 s, with liars | first | 11,107 | 0 | **1,673**, and 7 commands | 46.9 s |
| | second | 14,858 | 0 | 0 | 6.3 s |
| `partitions`: one way and both ways, with liars | first | 11,417 | 0 | **1,098** | 48.2 s |
| | second | 14,269 | 0 | **2** | 9.5 s |
| | third | 14,274 | 0 | 0 | 13.4 s |
| `lost-site`, with an equivocator | first | 14,373 | 0 | 0 | 5.5 s |

A wait includes the retry after a lost reply. The two large failures came at a load average of about 200. In `power-random` a
restarted member then took 2 to 5 s to vote, so a ring seldom had an honest quorum between cuts. That is the likely cause of
both, but it is not shown: the second runs had newer code as well as a calmer machine. The last two unanswered saves were the
second bug.

**Two separate machines,** first build: all 24 servers on one, the users on the other, with an equivocating primary and eight lying
secondaries. The servers' power was cut three times under load, and once more before the second audit. All 15,445 saved versions
were found, and the command's 227. One save of 7 MB ended as *unknown*: the first bug. Primaries voted in all their rings 2.5 to
5.3 s after the last start under load. More machines were not to be had, so random cuts, partitions and a lost site have been
tested only in namespaces.

## What it found

Both are in [bugs-found.md](bugs-found.md): "A large save sat idle for up to 20 s after a power cut", and "One liar could keep a
large save out for good". `quiet.toml` alone has no file of more than one chunk, and so shows neither.

The panic in a deleted working folder is mended since. Still open: a `keel cp` of 2.5 MB that took 6.3 s
when its nearest member lied. Each command starts afresh, so it may pay for that liar every time.

## Repeated on later code

A second model that wrote none of Keel ran these, once each, on 967ab21, "Keep an ordinary peak from counting as overload,
which excused a slow leader". The load average was 9 to 63. All four passed: nothing lost or wrong, and every update answered.

| run | saved | failed reads | longest save |
|---|---|---|---|
| `quick-f1` | 11,149 | 0 | 1.4 s |
| `quick-f2` | 11,006 | 0 | 3.1 s |
| `quick-commands` | 262 | 0 | 8.2 s |
| `power-random`, the lab's load | 14,130 | 112 of 107,416 | 13.3 s |
| `power-random`, the `keel` command | 130 | 0 | 10.5 s |

The other runs were not repeated. No rule demands an answer to a read before the audit, and the 112 were not looked into.

Three of the simulator's checks had been changed, and were read against what they replaced.

- **`has_voted_since`.** Under a lying leader a member must be fit, and its final height must rise. That is stricter than
  fit alone. It is weaker than the first form, a vote, which a liar can deny to an honest member. One rise is enough, so it
  does not show that the member reached the others.
- **`kept`, within one committee.** That is stricter than 2f+1 copies on any primaries, but for one case: once a recovery has
  shrunk a ring of seven to four, three copies pass where five were needed. As before, copies on members that have left can
  satisfy it, so it does not show that their successors have the bytes.
- **`kept`, skipping replaced versions.** That is weaker, and wider than it need be: any request to configure a project,
  even a refused one, exempts all its replaced versions, whatever the limits. No storm configures a project, and no test did
  before this change, so nothing that was checked has ceased to be. Early expiry is left to the tests of retention.

## On sixteen machines

One run of 70 s on sixteen machines (`967ab21`), with 1,300 updates a second, some of several MB, and four lying secondaries. In
turn: the power of all eight primaries was cut at once; then of three, one after another; two sites were cut off one way; the sites
were split four and four; and one primary lost power for good. Both checkers found every promise kept, and all 95,098 saved versions.
Every update was answered. The longest stall was 6.5 s, for a partition of 5 s. A whole site was lost in a run of `flood.toml`, by
killing its processes. No machine was destroyed.

The simulator's `kept` check was changed once more, to judge a save by the epoch that ordered it. A second reader found that looser
for saves that are told of after a handover, and rightly so, and the new check that is now `finish_backfill` stricter. On their advice it runs before the
audit. Scripted scenarios get only the looser check.

Since then the exemption in `kept` covers only versions that the project's limits could have dropped by that time, a new check
holds every answer of *gone* to the same rule, and a fifth of the storms run under such limits. It is exact for limits by count. For
limits by age it must allow 18 s for wrong clocks, so in a storm it seldom binds.

## With the command line, S3, splits, moves and retention

Another model that wrote none of Keel added the *storm* (`audit/machines.py storm`). Beside the lab's load it runs the `keel` command, boto3
through gateways that are killed, `aws` and `rclone`, while an operator adds, splits, drains and replaces, versions expire, servers lie, the
power is cut, sites are parted and one is lost.

**Reads went backward through the S3 gateway** (639935a). The storm did not show that at first. It came of reading "any may be
killed" beside "never go backward", and trying it with secondaries that replay old answers. A restarted `keel s3 --max-stale` served an older
version than it had saved, 13 times in 120, once the project had split. And a command and a gateway of one profile knew nothing of each other.

So the storm got two more users, whose caches at one site all replay. One restarts its gateway after every save. The other takes turns
between a gateway and commands. Alone for 30 s, they went backward in 6 of 58 and 7 of 122 reads. After the fix (a5ea7c4), in none of 127 and 174.

| storm | code | where | saved | lost or forked | backward | unanswered, with a quorum due |
|---|---|---|---|---|---|---|
| 1 | 639935a | namespaces | 14,766 | 0 | 0 | it failed on two mistakes in the operator's script |
| 2 | 639935a | namespaces, load average 140 | 13,170 | 0 | 0 | **365** |
| 3 | 639935a | 12 separate machines | 87,026 | 0 | **50** | **1** |
| 4 | ff25d59 | namespaces, load average 60 to 110 | 16,945 | 0 | 0 | 0 |

**The 365** were traced in the logs, and not reproduced. For 20 s there was truly no quorum: with a site lost and a member silent, another took 19 s
to start, and `recover` rightly refused to go on without it. But one ring then stood for 30 s more with five honest members up, and another for 30 s
from the start of a partition. [bugs-found.md](bugs-found.md) has the likely causes.

**In storm 3** the power cuts and partitions were real, and the lost site was cut off and powered down. All 95,326 of the lab's updates were
answered, the slowest in 15.8 s. Of the 50 backward reads, 39 were a command's after the gateway had gone further, 9 the reverse, and 2 a gateway's
after a gateway. The unanswered update was to a ring of four that had two honest members. The operator's script had asked `keel status`
2 s after the loss, but that takes 10 s to call a ring stopped, so it never ordered the recovery that excuses such an update. It now asks for 15 s.
The checker is unchanged. Only the second of the new users was in that run. One liar's machine vanished near the end, for a reason that is not known.

**Storm 4 passed,** with a recovery in it. Six updates ended as *unknown*, all in the rings of four while they waited for that.

**`audit/run.py all` again,** on 1e90a2e with the grown checker: **29 of 33 passed.** None lost a version or gave a wrong answer, and the four that
failed left updates unanswered. They ran two at a time at a load average of 130 to 280, and were not run again. In some that passed, over half of the
reads failed. The lab's echo, which does no work, shows how starved they were.

| run | unanswered | the echo was late by, p99 | what the logs show |
|---|---|---|---|
| `quick-f1` | 476 | 0.3 s | A member that had lost its disk was not back after 14 s, when the run took a second disk. That needs a recovery. |
| `quick-f2` | 2,733 | 0.5 s | The same after 16 s, beside an equivocator. |
| `corrupt_disk-f1` | 22 | 1.3 s | Three honest members took 27 s to replace a leader that was gone: the open fault of strained rings. |
| `wipe_disk-f2` | 1,423 | 2.3 s | The eight primaries got 0.8 cores between them, and never carried the load. |

The first build passed all 33 at a load average as high, so it is not shown that the machine alone is to blame. They passed in the last check, after a fix.

## The tests that changed with the watch on the leader

A model that wrote none of it read each change since 34777a2 against what it replaced, and ran the old form where one could be run.

| change | verdict | done |
|---|---|---|
| The searching leader takes a relayed request as a warning. | **Less strict.** The old one is deposed more often, and that costs more: it missed the bar in 9 seeds of 60, one of them among the usual six, where the new one misses in 2. | Both are opponents in the trials and tests; storms and the lab have only the new one. Two bugs were fixed, and 5 seeds still miss. |
| The staged members' heartbeats follow the member's height. | As strict on when it complains. With the old heartbeats three tests fail, since a member whose fellows all trail now asks to lead itself. That case had dropped out. | `it_stops_no_clock_that_all_the_others_trail` has it, with the old times. |
| `within_a_users_fair_share…` floods all the time. | Stricter: the leader also says "busy", and the complaint must come in 1.2 s, not 1.8 or more. Its planted bug is caught. | Nothing. |
| Probation's unit tests were rewritten. | **Less strict.** "Only quick saves count" gave way to a test save, and nothing showed that failing that test keeps a leader on probation. | `probation_ends_only_if_the_save_that_goes_alone_is_not_sat_on`, and a planted bug. |
| `watch-late-leaders-excuse-each-other` was removed. | Rightly: the code is gone, and its test is unchanged. But nothing tested drag, which took its place, against liars. | Two tests and planted bugs: f liars' echoes, and the cap. |
| `watch-one-slow-block-keeps-the-stretch` was reworded. | **Less strict:** it had come to mean that a stretch never ends, which is easier to catch. | It is the old bug again, and is caught. |

The same reader attacked the new rules, by reading unless a test is named.

- **Presigned commit votes stayed secret.** A commit's secret is a hash of the key and of that one statement, epoch included, so a path that is shown again
  after a restart opens nothing new. A pair is never parted by an odd node, only synced commits are unveiled, and a change of key drops
  them all. `no_other_path_gives_away_the_sibling_of_a_commit` tries 81 shapes of tree.
- **No way was found** to have an honest member accused across views, to wedge the catalog by naming another's next keys, or to
  move a ring to administrators that the catalog has not taken.
- **Two more bugs** are in [bugs-found.md](bugs-found.md): a liar could be convicted only once, and a leader could lie low to shorten
  its probation. What a busy thread does to the bound is under "What still gets through" in
  [a-leader-must-earn-its-place.md](a-leader-must-earn-its-place.md).

## The last check

One more model that wrote none of Keel read the promises against the README and `docs/` as they then stood, and added to the list of what is
not checked. One promise had been tried only at f = 1: that the bytes survive f members and a site together. It was run once at f = 2
(2ce2ae8), as `recovery` with seattle's primary killed too. Both checkers found all 4,404 saved versions after the recovery.

These changes to tests since 8e28821 were read, and their old forms were not run.

| change | verdict |
|---|---|
| `mend` asks `keel status` for up to 15 s. | **As strict on what is promised.** It changes what is excused: an unanswered update to a ring of four, from the loss until `recover` ends. The old script demanded an answer of a ring with no quorum, and never tried the recovery. The excuse is wider than it need be, as before: it covers the command line's and S3's updates to any ring of four, however long the recovery takes. |
| `a_certificate_ends_a_save_raises_the_floor_and_names_the_leader` | **As strict, of a client that has changed.** Every old assertion stands, and one is new. But the last now comes after eight more certificates, so it no longer shows that one is enough to name the leader. |
| The demo's secondaries have 256 MiB. | **As strict as when `floods_and_deaf_connections…` was written:** the same flood, setting and limit. It had failed, at 281 MiB, because the default had grown to 1 GiB. No test floods a secondary of that default size. |
| `a_leader_cannot_keep_its_backoff_by_making_every_block_slow` | **Another attack,** rewritten twice. The limit went from 8 s to 15 and then to 6, and the ring can no longer pass by going home. But half of the proposals now get through, and half of all fetches are lost where the leader used to ignore them. The old attack is no longer tried. |
| `watch-no-probation` is caught by a test of the client, not by a trial. | The same planted bug, and the trial is unchanged. Nothing now shows that the trial needs probation. |
| The simulated disk orders checkpoints by epoch, then height. | As strict. It follows the real store, which has a new test of a recovery that goes back. |
| The log's crash test also carries chunks, in up to 180 steps, not 120. | Stricter. It closes a gap: chunks had met torn writes only in the simulator. |
| `a_link_is_shown_a_new_head…`, and the rest | One more case, or new tests. `seats.rs` became a folder and lost no line but imports. No seed, bar or length of a storm or trial changed, and no planted bug was removed. |
| `a_member_that_keeps_stalling…` pauses for 270 ms, not 140. | **A harder fault, and a longer limit:** 9.4 s, from 8.5. The old pauses were under the 200 ms that now count as a stall. |
| The planted bug for guaranteed requests is caught by a test of one member, not by a trial. | As for `watch-no-probation`. |

| run, once each | code | result |
|---|---|---|
| `audit/run.py all`, load average 58 to 120 | 2ce2ae8 | 33 of 33 passed. |
| `audit/run.py all`, load average 31 to 485 | d0c27d9 | 33 of 33 passed. |
| the simulator, seeds 0 to 124,999 | d0c27d9 | **One failed:** in seed 29458 an honest member did not vote again within 20 s. |
| the storm, on 12 separate machines | d0c27d9 | **Failed:** one update had no answer. Nothing was lost, forked, forged or read backward, in 88,229 saves. |

**`pause-f2` passed on d0c27d9, but oddly.** A save took 16.5 s, where the longest had been 2.2, and the lab counted no change of leader, where it had counted six. That was
in the minute when the load average leapt to 485, but the lab's echo was on time. The cause is not known, and a regression is not ruled out.

**Seed 29458** has no liar. A member entered a view that the others never did, for the second time in 12 s. The others fetch such a stray once,
and then not for 55 s, lest a liar pose as one (now `consensus/src/pacemaker/view_sync.rs`). So the ring saved, but with no fault to spare. That is read from the trace and the code.
It was mended afterwards (ba618bd), so these runs do not cover that change.

**In the storm** all servers lost power three times, one or two sites five times, and the sites were parted three times. The machine with all of
hamburg's servers was destroyed, about 3 s later than planned. `recover` was ordered 15 s after that and took 10 s, and `replace` took 50 s, across the last
power cut. Every order succeeded. The lab's checker passed, and all 95,327 of the lab's updates were answered. Its slowest save took 14.2 s.

The unanswered update was the completion of an S3 upload in two parts, from 53 to 92 s, amid power cuts and partitions. The gateway is killed every
5 to 15 s, and boto3 gave up after five tries, through five of its lives. The object was saved once, at about 84 s, with the right bytes. But the same gateway
answered that user's other writes to the ring in a second or two, partitions aside, and the other 40 completions took 15 s at most, and 1.9 s at the median.
The likely cause, from the code alone: every completion counts as a retry, and so searches the object's last hour of versions, twice. This one had 216 to 300.
The checker is unchanged.

### After the last two fixes

These were run by the author of the fixes, with the checkers and storms as they stood.

| run | commit | result |
|---|---|---|
| the simulator, seeds 0 to 125,005 | ba618bd | None failed. Only the gateway changed after it. |
| the storm, in namespaces on one machine | 6b23fe8 | Both checkers passed: 18,938 saves, and the longest took 23.3 s. It has not been run again on separate machines. |
| `pause-f2`, three times at once | 5343d85 or close to it | The longest saves took 2.7 to 3.0 s. The 16.5 s did not recur, and is still unexplained. |

The planted bugs were all tried at 2ce2ae8, and 128 of 130 were caught. The two that survived got stronger tests, and all 25 of the watch's were then
caught at c60ced0. `a_member_that_keeps_stalling…` has its first limit again, 8.5 s, with the harder fault. Each fuzz target ran ten minutes more, with no panic.

## 1 January 2027: moves, removals and a second gateway

Another model that wrote none of Keel ran the audit after the changes to voting keys, witnesses and retries. It ran unmended.
The storm gained three users on each machine, and its faults, seed and earlier rules are unchanged. One races two `mv -r` of a folder while
listing it. One races `project rm` against a save. Both kill some commands half way. The third sends every second attempt of an S3 call
through another gateway. The new run `lossy` has `--wan packets`, `lossy.toml`, liars, a kill, a cut and a wiped disk.

Each was run once, on one machine, at a load average of 7 to 500. **None failed.**

| run | code | saved | unanswered updates | longest save |
|---|---|---|---|---|
| the storm | c435e86 | 17,529 | 0 | 27.3 s |
| 33 of the 34 runs of `run.py`; there was no time for `bad-caches` | c435e86 | 259,917 | 418 in `recovery` and 5 at the flooded site, where none is owed | 5.4 s |
| the storm | a2a085a | 18,933 | 2, in a ring of four that awaited its recovery | 23.7 s |
| `lossy`, `old_disk-f2` and the three quick runs | a2a085a | 40,199 | 0 | 6.4 s |
| `quick-f2`, after a read's second wait went from 500 to 600 ms | dd94753 | 11,056 | 0 | 1.4 s |
| the storm | dd94753 | 19,163 | 1, which we did not trace; the storm does not require answers | 21.2 s |

| in the storm | c435e86 | a2a085a |
|---|---|---|
| moves that succeeded, lost the race, were killed | 351, 285, 142 | 421, 342, 151 |
| listings, each of a whole folder under one name | 1,285 | 1,476 |
| removals that succeeded, lost to the save, were killed | 74, 19, 35 | 89, 16, 41 |
| S3 writes that were tried through both gateways | 75 | 85 |

The slowest update with f = 2 in the first storm was a conditional put of 2.5 MB. It ended as a conflict after 33 s and four attempts, across two
partitions and a power cut.

Not checked, beyond the list at the top: removing a project that has split, a move during a split or against a save, and the rules of
[leaders.md](../docs/inside/leaders.md) themselves. Witnesses, retries by id and voting keys are judged only by their effect: updates are answered,
apply once and do not fork under censors and old or empty disks. The disks were in memory, so a sync cost almost no time.

## 1 January 2027: private projects, groups, balancing and cold disks

Another model that wrote none of Keel added `audit/machines.py full-storm`. It has the storm's faults, liars and users, and also three pauses, two kills,
a page cache that is dropped every second, and a brisk policy for balancing. There `audit-moves` has a quiet ring of its own, since `mv` is atomic only within a ring.
**No run lost, forked, forged or leaked anything, or read backward.** Two bugs were found, and a starved machine left updates unanswered.

| promise | made in | judged by |
|---|---|---|
| No server's disk or log holds a private project's content or ETags (P1, P3). The disks' images are searched, and must show a public project's. | private-projects | `private_text_stays_private` |
| A save that begins after `unshare` has returned is under a newer key, as its exported certificate shows, and the former member cannot read it (P4, P6). | private-projects | `former_members_read_nothing_new` |
| Private files keep all the earlier promises, through commands and S3, across a split and changes of key (P5). | private-projects | the earlier rules |
| Once `group add` or `group remove` has succeeded, it holds for updates in every ring. | runbook | `rights_hold` |
| The administrators' quota holds across a split and racing saves. | runbook | `quotas_hold` |
| `restore -r --at --delete` gives the folder of that moment. | cli | `folders_are_restored` |
| Rings split and move by themselves, and keep 3f+1 members at as many sites. | balancing | `balancing_keeps_rings_whole` |
| Abridged answers, shared replies, worker threads, prefetching, the index's late writes and the pacer change no answer. | the journal | only by their effect, under all rules |

Not checked: P2, and all of P1 to P6 against more than f faulty members; recovery keys; a server's memory; reads by a former member of a group; a manager's limits;
`false_load`; and the pacer on a full link, since these links are never full. The operator cannot read the lab's projects, and so cannot see where the policy has cut them.
From the signing of the policy, their reads are therefore judged file by file. The plain storm still judges them ring by ring.

All runs were on one machine that others were building on, in the dev profile, with the disks' images in memory.

| run | code | load average | saved | unanswered updates | result |
|---|---|---|---|---|---|
| the storm, as it stood | 57ac279 | about 60 | 16,238 | 1 | **Failed,** through a flaw in the recorder. |
| the full storm, with `rebalance` by hand too | 57ac279 | about 65 | 16,041 | 0 | Passed. |
| the full storm | 9eb0862 | up to 205 | 13,796 | **111** | **Failed.** |
| the full storm, with both fixes | b8ac442 or close to it | 45 to 80 | 17,281 | 0 | Passed. |
| the storm | the same | 50, and 790 during the audit | 16,585 | 0 | Passed. |
| the full storm | 03a382b | 790, falling to 45 | 16,640 | 2, in a ring of four that awaited its recovery | Passed, in 4 min 43 s. |
| the full storm | 3c7d3e5 | not recorded; one build ran beside it | 18,334 | 1 | Passed, in 4 min 45 s. |
| the full storm | 105d343 | about 30 at its start | 17,460 | 0 | Passed, in 4 min 41 s. |

The full storm with both fixes saw 10 automatic splits, 59 moves for load and 24 for dead servers, 12 changes of key over 478 private versions, 12 removals from a group
and 37 restored folders. It searched 14.6 GB. In the last run, the primaries' worker and prefetching threads were seen to use processor time.

**The one unanswered update** was an S3 put, which was saved once. The storm had just killed its gateway, and boto3 gave up after five attempts in 1.4 s: the pinned
version pauses for 0.75 s at most in all. The recorder now lets each retry wait up to 1 s for a gateway that it is restarting. The checker and the number of attempts are unchanged.
A second model found that change a little less strict than before: an attempt that had been answered waited too, so a call could be recorded as ending up to 1 s late. Only a failed attempt waits now.

**The 111** were traced in the logs, and not reproduced. Nearly all began between 107 and 123 s. After the power cut at 108 s the primaries took up to 7 s to listen, and about 10 s to vote.
At 120 s a site was lost and a liar fell silent, so every step in a ring of seven needed all five of its honest members, on a starved machine. One ring then took 20 s to get from view 31 to view 37,
in which it finished a handover. Both rings that we traced began their new epoch under the leader that they had just deposed, and needed another 4 and 10 s to depose it again. That is [mended since](seats-and-recovery.md#after-the-starved-storm).

**In that run `recover` shrank 22 rings from f = 2 to f = 1,** although those that we read had five honest members. It had watched them while one of the five was paused, and two others were then killed.
It said what it would do, and the storm's operator answers yes to everything. A recovery [no longer shrinks such a ring](seats-and-recovery.md#after-the-starved-storm).

**The two bugs** are in [bugs-found.md](bugs-found.md): "A power cut kept a pack from being rewritten", which showed only as a warning in a log, and "A recovery waited for members that
balancing had replaced". Also, `rebalance` failed four times running because the policy had moved a ring first. [balancing.md](../docs/run/balancing.md) now says to pause the policy.

**Can the new rules fail?** The self-test has eleven more doctored histories. And one full storm ran on a build with four planted bugs: a writer's lease on the key of 30 s, a removal from a group
that is ignored, a restore that deletes nothing, and a quota of twice the size. The first three were caught, each by its rule. The fourth was not, since that run was so starved that it saved only 675 kB of the 1 MB allowed.
It also left 43 updates unanswered, which we did not trace.

## 1 January 2027: after the renames, and the new rules of recovery

Another model that wrote none of Keel compared the promises with the lists above, and ran the audit for the first time since the renames.

**The renames blinded no rule.** Every word and field that the recorder reads from `keel` is still printed. The full storm's record gave each rule something to judge:
396 conflicts that name a version, 824 versions that were gone, 326 private versions under 10 keys, 157 saves over the quota, 8 automatic splits, 27 automatic moves,
and both liars proved. The operator's last `keel status` would have passed had it listed no rings. Now it must list some.

| new promise | made in | judged by |
|---|---|---|
| Only a recovery shrinks a ring, and never while 2f+1 of its members answer. | runbook, guarantees, balancing | `rings_keep_their_size` |

The storm recovered only rings of four, so it could not break that promise. The new run `stalled-recovery` can. It loses two sites, keeps a third site's servers
from reaching the other servers for 20 s, and orders a recovery under load. It fails unless some ring was recovered while a quorum answered. On c5beee9, from before the new rules, it failed
as it should: seven rings of seven shrank to four. Now all seven keep their size. Who answered is the word of `recover` itself.

Not checked, beyond the lists above: a recovery through a split, a survivor that has not heard of its epoch, and the first leader of a recovered ring.
These are left to the simulator.

**The S3 client is stricter again.** A model's review found that each of a call's four retries could wait 1 s for a gateway that was restarting. That excused a restart of 4.75 s, where the SDK alone allows 0.75 s.
It also held back the retry that goes through a second gateway, and should race the first attempt. Now only the last attempt waits, so the race is as it was, and a restart may take 1.75 s.
We kept that second because the storm itself kills the gateway, and no document says how soon a gateway starts.

Each run was made once, on release builds, with the disks' images in memory, on one machine of 32 cores that others were building on. **None failed.**
The code was that of "Check signatures with AVX-512 on processors that have it".

| run | load average | saved | unanswered updates | longest save |
|---|---|---|---|---|
| the full storm | 67 to 163 | 15,746 | 1, in a ring of four that had no quorum | 29.6 s |
| `power-all` | 85 to 144 | 14,355 | 0 | 7.0 s |
| `power-random` | 126 to 149 | 14,706 | 0 | 9.8 s |
| `partitions` | 109 to 135 | 14,138 | 0 | 17.4 s |
| `lost-site` | 85 to 120 | 15,382 | 0 | 6.0 s |
| `stalled-recovery` | 84 to 177 | 14,049 | 0, though none is owed an answer | 23.4 s |
| the three quick runs | 78 to 177 | 22,200 | 0 | 6.3 s |
| `flood`, `recovery`, both returns, and `old_disk` and `wipe_disk` at each f | 110 to 200 | 72,385 | 421 in `recovery` and 5 at the flooded site, where none is owed | 1.1 s |

The other 23 runs of `run.py` were not repeated. In the storm, the policy moved a ring ahead of `drain` twice and of `replace` three times. Both commands succeeded when run again, as [balancing.md](../docs/run/balancing.md) says.

One excuse in the checker is wider than it need be. From the loss of the site until `recover` ends, 38 s in this storm, no update to *any* ring of four is owed an answer, even if that ring has a quorum.
The one update that used the excuse went to `audit-f1`, from 120 to 140 s, which is just when the liar was silent.

**A second full storm passed, but its record showed a bug.** It ran on "Record why a client's window also counts bytes", at a load average of 45 to 181. It saved 15,445 versions, and the longest save took 23.9 s.
One update had no answer: a save whose user gave up after 0.3 s on purpose. But a cut that the operator had ordered was missing from the cuts that were found afterwards.
[`split --at` had succeeded, though the ring was cut elsewhere](bugs-found.md#split---at-succeeded-though-the-ring-was-cut-elsewhere). The checker believed the exit code, and so did not
judge the order of reads across that name. The recorder now marks such an order as wrong, and the command is mended. This storm would fail today's audit.

**A third full storm, with that fix, passed.** It ran on "Audit that a split at a name cuts there, and record the storm that showed otherwise", at a load average of 40 to 80. It saved 16,678 versions, and
three updates had no answer, each within what the checker excuses. Another model read the audit's changes above, and found each at least as strict as the code that it replaced.
