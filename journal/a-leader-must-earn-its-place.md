# A leader must earn its place

**Decided:** members time each request against what the network costs, and do not wait for a fixed timeout. A commit vote is signed with its prepare vote.
**Status:** those two ideas hold. The timers, probation and patience below are superseded by [a leader on a full link](a-leader-on-a-full-link.md); [docs/inside/leaders.md](../docs/inside/leaders.md) has the present policy. **Code:** `consensus/src/pacemaker/`, `consensus/src/signer/presigned_commit.rs`.

**The problem.** A leader that is slow on purpose must be held close to what the network costs, and an honest one must
keep its place whatever its clients do. One seed on random round trips had said that both held
([an-honest-opponent.md](an-honest-opponent.md)). On the lab's round trips, from the farthest homes, neither did.

Unless they say otherwise, the figures are simulated: processors and bandwidth are free, and there is one ring of seven
and the catalog.

## Against the usual timer

The leader and the next in line collude, for 15 s. The usual timer is ours with `SLACK` in `consensus/src/pacemaker/deadline.rs` set to 2 s.

| p99 excess from 3 s on, worst seed | the usual timer (3 seeds) | ours (6 seeds) |
|---|---|---|
| it searches for the longest safe delay | 1,737 ms and still growing, never replaced | 382 ms |
| it adds 500 ms | 540 ms, never replaced | 111 ms, replaced within 1.6 s |

## Against the engine that we did not use

`cargo xtask sim comparison` prints our column: led from hamburg, whose floor is 136 ms, at 20 blocks a second. The
other is from [own-agreement-core.md](own-agreement-core.md).

| | commonware | Keel | |
|---|---|---|---|
| proposal to certificate, free syncs | 136.1 ms | 136.3 ms | level |
| the same, 5 ms syncs | 227 ms, in real time | 146.4 ms | won, but theirs includes processor time |
| syncs for each block and member | 8 | 2.1 | won |
| gap in final blocks when the leader dies | 575 ms | 546 to 602 ms | level |
| a leader 380 ms slow is replaced after | 0.90 s | 1.2 to 1.9 s | lost |
| a leader of empty blocks is replaced after | 1.24 s | 1.08 s | won |

Our time for the slow leader includes the client's wait before it shows a save to the other members, and the members'
patience with a hiccup. Before they had any, it was 1.0 to 1.35 s.

## Every fault against its bar

`cargo xtask sim trials` runs 40 saves a second, with homes at tokyo, singapore and miami in turn. A lone save
from the farthest site counts as a stall of 297 ms. The bars are in `crates/sim/src/trial/table.rs`, and the last
column names any seeds that miss them.

| worst of the seeds, in ms | p99 excess | p99 wait | longest wait | stall | leader replaced | missed by |
|---|---|---|---|---|---|---|
| no fault | 11 | 302 | 303 | 297 | 0 of 6 | |
| slow, searching | 382 | 611 | 839 | 413 | 1 of 6, within 3688 | |
| slow, searching rashly | 329 | 514 | 977 | 413 | 4 of 6, within 2723 | |
| slow by 100 ms | 139 | 403 | 407 | 297 | 0 of 6 | |
| slow by 200 ms | 183 | 368 | 810 | 443 | 6 of 6, within 2557 | |
| slow by 300 ms | 111 | 298 | 1122 | 562 | 6 of 6, within 2027 | |
| slow by 500 ms | 111 | 299 | 1578 | 858 | 6 of 6, within 1567 | |
| slow by 2 s | 112 | 298 | 1890 | 1650 | 6 of 6, within 1149 | |
| censor | 137 | 331 | 1890 | 646 | 6 of 6, within 1189 | |
| equivocate | 111 | 301 | 664 | 436 | 6 of 6, within 488 | |
| starve | 88 | 338 | 354 | 297 | 0 of 6 | |
| false busy | 136 | 330 | 1893 | 1659 | 6 of 6, within 1149 | |
| lie | 122 | 304 | 1268 | 646 | 6 of 6, within 528 | |
| replay old | 114 | 304 | 1936 | 1772 | 6 of 6, within 1755 | |
| followers lie | 74 | 307 | 501 | 297 | 0 of 6 | |
| followers replay | 74 | 308 | 309 | 297 | 0 of 6 | |
| leader killed | 189 | 403 | 795 | 559 | 6 of 6, within 627 | |
| leader paused | 232 | 417 | 794 | 466 | 6 of 6, within 627 | |
| site lost + liar | 166 | 323 | 1119 | 497 | 6 of 6, within 608 | |
| leader wiped + liar | 270 | 488 | 817 | 592 | 6 of 6, within 608 | |
| next wiped + lying leader | 111 | 299 | 1170 | 1014 | 6 of 6, within 985 | |
| two followers, wiped + liar | 21 | 307 | 477 | 297 | 0 of 6 | |
| disks stall by 100 ms | 254 | 467 | 497 | 297 | 0 of 6 | |
| disks stall by 250 ms | 597 | 788 | 860 | 505 | 0 of 6 | |
| 80 ms signers | 165 | 445 | 459 | 421 | 0 of 6 | |
| flood, small saves | 78 | 302 | 366 | 295 | 0 of 6 | |
| flood, large saves | 11 | 302 | 472 | 295 | 0 of 6 | |
| flood, 200 keys | 27 | 302 | 425 | 295 | 0 of 6 | |

## What the trials changed

| row | before (1caf521, 81644de) | cause | change |
|---|---|---|---|
| slow, searching | excess 729 ms | Suspicion lapsed, and the leader sat on every save until it was shown. | Probation, below. |
| flood, small saves | deposed in 6 of 6 | Followers timed requests that the leader had no room for. | While the ring certifies a whole least window in one bound, only guaranteed requests are timed. |
| flood, 200 keys | deposed in 4 of 6 | Guaranteed requests queued for the window. | They need no room in it. |
| censor | a wait of 2,117 ms | The second liar was timed only after a grace. | Guaranteed requests are forwarded as a view begins. |
| equivocate, lie | excess 466 ms; a wait of 1,998 ms | A leader that was caught kept its place until it was also late. | Proof of cheating is a complaint, and evidence bars a member from leading. |

- **Probation.** A save that is sat on costs the network twice, so it must be rarer than one in a hundred. We first
  kept the *leader* suspect for 200 more saves, and the figure did not move (738 ms): a busy client is through 200 in
  seconds, and the accomplice starts clean. Now the *ring* is on probation, and only quick saves count, from 5 s on.
- **Timing the new leader sooner deposed an honest one,** in 1 seed of 6. Members left on the equivocator's fork asked each
  other for the new base. They now ask the new leader, which must hold it.
- **A busy user had no guaranteed share.** All its waiting requests counted against the share, so it never came free. We saw
  it because replacing the slow leader above took up to 2.1 s, a second of it on credit.
- **Two lying followers** never got an honest leader deposed here. In the lab we had counted 47 changes of view in 22 s.
  Two liars are more than f for the lab's rings of four, and a lie about its view makes each ring skip a view once to fetch the
  liar. Whether those and a crowded machine explain all 47 is not established.

## On real machines the trials' figures did not hold

At peak on separate machines, the slow leader's worst p99 was 564 ms, the slow signer's 792, and honest leaders were deposed.

**A save waited for the signer twice,** once for each vote, and each time for the signature under way too. Unsigned prepares
would have made a lock that proves nothing. Signing the commit early is forbidden because its leaf can be guessed, so we made it
unguessable: its sibling is a secret, and showing the path casts the vote (`consensus/src/signer/presigned_commit.rs`, 88d2aaf). Nothing on the wire
changed. With 80 ms signers the trials' p99 excess fell from 304 to 166 ms.

**The bound had five excuses,** each added for one bad run: a constant for capacity, a strain, a count of other late leaders, a
credit and a stretch. Each was a switch that a leader could sit behind, as seed 61716 showed. Now there are two ideas (07db25f).

- *Drag* moves the bound. It is what a member measures of its own timers, votes and backlog, and of its heartbeats' echoes. We first
  meant members to tell each other these. They need not: if slow members hold a ring up, they are among those whose complaints
  are needed, and what is never told cannot be lied about.
- *Patience* never moves it. It is spent while the leader is late: 160 ms for a hiccup, and more for a burst or after a storm.
  With that, the slack that a liar can use all the time went from 100 ms to 60.

Patience first made things worse. A leader that was just over the bound spent it slowly, and was deposed after the 3 s onset
("slow by 200 ms": 549 ms, against 422). So each spell of lateness costs 50 ms, and members look at the very moment that a
request falls due (310). Two censors in a row would by our sums have cost over 2 s, so a negligent leader's successor gets none at first.
We did not time the *proposal*, as Prime does. That bound is tighter, but TCP's slow start on a quiet link would break it.

**Showing every save to every member** makes thirteen messages of one, just when cores are short. Four a second for each client keep all
the clocks running. The rest go to one witness, the next in line, which makes three (903c68a). If a save is sat on even so, all go to all.

**Probation lapsed,** and a busy client had 28 saves open before it noticed that the leader was sitting on them again (607 ms in
one seed). It now ends only when one save, sent alone, comes back in time.

| worst p99 excess at peak, one run each | before | after |
|---|---|---|
| `slow-leader.toml` from 3 s on, separate machines | 564 | 209 |
| the same on one 32-core machine (faa8219, 903c68a) | 3,133; 4 leaders replaced | 413; none |
| `slow-signer.toml`, separate machines | 792; 2 replaced | 217; none |
| no fault, one 32-core machine (faa8219, 903c68a) | 557; 1 replaced | 418; none |

The rows for separate machines are from different clusters and include other work on speed. The others differ by these changes alone.

**Going home too soon.** With `lost-leaders.toml` each leader was replaced in 0.6 s, and yet the ring stalled for 2 s, later. A member
that was paused or restarted says that it is fit while it is still working through what it missed. It was given its ring back, failed,
and was followed by another like it. Members now compare its heartbeats with their own height, and prefer those that keep up. That has a
simulated test, and has not yet run on separate machines.

**The opponent had to improve.** Complaints now come later, so it overshot and was deposed in 4 seeds of 6, which flatters us. It now
takes a relayed request as a warning, and is deposed in 1.

That was a wrong guess. Being deposed is the better attack, because a change of view costs saves too, and the accomplice starts afresh.
The old opponent is back as the *rash* searcher. It found two bugs ([bugs-found.md](bugs-found.md)), and neither opponent is held
to the bar in every seed (`cargo xtask sim trials searching --seeds 60`):

| worst of 60 seeds, in ms | p99 excess | longest wait | deposed in | over 400 in |
|---|---|---|---|---|
| the careful searcher | 417 | 938 | 5 | 2: seeds 15, 56 |
| the rash one, before the two fixes | 681 | 1,923 | 38 | 9 |
| the rash one | 681 | 1,026 | 38 | 5: seeds 21, 31, 36, 43, 55 |

At 40 saves a second, five slow ones make the 99th percentile. In four of those five seeds a change of view falls after the onset.

## The idle cost

Heartbeats now fall on the clock's whole seconds, so a leader's rings share syncs, signatures and packets. An idle primary
under `keel-lab up` went from 5.2% of a core to 4.4%, side by side on a crowded machine. The bar of 3% is not met. A profile
taken before the change had 69% of the time in the threads for the network and its alarms, which also make the lab's delays, and
about half in the kernel, waking threads. We left the heartbeats alone, since they are what finds a dead leader.

## What still gets through

- A leader that is only just too slow can put the change of view after the 3 s onset.
- Two silent liars in a row at the farthest homes make a save wait 1.9 s, which leaves little room under the bar of 2.
- Each client is sat on once before it knows, and again if the witness is an accomplice or the leader passes its test on purpose.
  No attack of ours does the last two.
- Drag is shared by all of a server's rings, and it takes every honest member to depose a leader that has f-1 accomplices. So whoever
  can keep one honest member's consensus thread saturated, with real blocks or fresh reads, buys up to a second on every save. No attack
  of ours does that.
- A member that stalls for 200 ms starts its clocks afresh. On a machine so starved that echoes ran a second late, a dead leader
  was replaced only after 6 s.
- A leader whose heartbeats stop for 350 ms is taken for dead. A server that is starved of cores for that long still loses its rings.
- In a crowded ring only the guaranteed share is timed: two requests for each user, and 64 in all. A leader can tell which those
  are, and could delay the rest. We chose that over letting any writer depose it.
- After a long outage, each view may take 2.8 s longer to begin. In 1,000 storms the 99th percentile of the time from the healing
  to the next save was 2.8 s. The longest was 10.4 s, when three views in a row did not begin.

## The administrators' requests need no room in a share

**Decided.** All who carry a decision of the administrators that has yet to take effect use one account, and a member guarantees
two of its requests even when the member's share is full (`account_of` in `consensus/src/replica/intake.rs`, `class_to_forward` in `consensus/src/replica/forward.rs`).

**The problem** was found by reading, and then shown in a test. One `Share` of 100 keys outweighs the least share. A leader that sends
each member such a request, certifies it in time and works hard leaves no room to guarantee an order, and no member complains.

We tried no other cure. Exempting each bearer was ruled out on paper: anyone who has seen an order can carry it under any number of
keys. A new project's import is not exempt, since any user can make those without end.
