# A leader must earn its place

**The problem.** A leader that is slow on purpose must be held close to what the network costs, and an honest one must
keep its place whatever its clients do. One seed on random round trips had said that both held
([an-honest-opponent.md](an-honest-opponent.md)). On the lab's round trips, from the farthest homes, neither did.

Every figure here is simulated: processors and bandwidth are free, and there is one ring of seven and the catalog.

## Against the usual timer

The leader and the next in line collude, for 15 s. The usual timer is ours with `SLACK` in `seat/watch.rs` set to 2 s.

| p99 excess from 3 s on, worst seed | the usual timer (3 seeds) | ours (6 seeds) |
|---|---|---|
| it searches for the longest safe delay | 1,737 ms and still growing, never replaced | 368 ms |
| it adds 500 ms | 540 ms, never replaced | 111 ms, replaced within 1.8 s |

## Against the engine that we did not use

`cargo xtask sim comparison` prints our column: led from hamburg, whose floor is 136 ms, at 20 blocks a second. The
other is from [own-agreement-core.md](own-agreement-core.md).

| | commonware | Keel | |
|---|---|---|---|
| proposal to certificate, free syncs | 136.1 ms | 136.3 ms | level |
| the same, 5 ms syncs | 227 ms, in real time | 146.4 ms | won, but theirs includes processor time |
| syncs for each block and member | 8 | 2.1 | won |
| gap in final blocks when the leader dies | 575 ms | 548 to 602 ms | level |
| a leader 380 ms slow is replaced after | 0.90 s | 1.0 to 1.35 s | lost |
| a leader of empty blocks is replaced after | 1.24 s | 0.99 s | won |

Our time for the slow leader includes the client's wait before it shows a save to the other members.

## Every fault against its bar

`cargo xtask sim trials` (70f1951) runs 40 saves a second, with homes at tokyo, singapore and miami in turn. A lone save
from the farthest site counts as a stall of 297 ms. The bars are in `crates/sim/src/trial/table.rs`, and the last
column names the seeds that miss them, so the command fails for now.

| worst of the seeds, in ms | p99 excess | p99 wait | longest wait | stall | leader replaced | missed by |
|---|---|---|---|---|---|---|
| no fault | 11 | 302 | 304 | 297 | 0 of 6 | |
| slow, searching | 368 | 553 | 863 | 419 | 2 of 6, within 3141 | |
| slow by 100 ms | 139 | 403 | 406 | 297 | 0 of 6 | |
| slow by 200 ms | 422 | 625 | 858 | 485 | 6 of 6, within 2547 | 4 |
| slow by 300 ms | 111 | 299 | 1052 | 545 | 6 of 6, within 1653 | |
| slow by 500 ms | 111 | 299 | 1606 | 918 | 6 of 6, within 1761 | |
| slow by 2 s | 111 | 298 | 1868 | 1597 | 6 of 6, within 1046 | |
| censor | 138 | 330 | 1871 | 620 | 6 of 6, within 1051 | |
| equivocate | 111 | 301 | 562 | 384 | 6 of 6, within 463 | |
| starve | 103 | 338 | 354 | 297 | 0 of 6 | |
| false busy | 137 | 331 | 1872 | 1607 | 6 of 6, within 1038 | |
| lie | 283 | 468 | 883 | 597 | 6 of 6, within 578 | |
| replay old | 115 | 304 | 2023 | 1732 | 6 of 6, within 1591 | 4 |
| followers lie | 75 | 307 | 480 | 297 | 0 of 6 | |
| followers replay | 74 | 307 | 312 | 297 | 0 of 6 | |
| leader killed | 136 | 343 | 795 | 561 | 6 of 6, within 627 | |
| leader paused | 184 | 369 | 794 | 466 | 6 of 6, within 627 | |
| site lost + liar | 166 | 322 | 778 | 497 | 6 of 6, within 608 | |
| leader wiped + liar | 242 | 427 | 780 | 592 | 6 of 6, within 608 | |
| next wiped + lying leader | 111 | 300 | 1177 | 1016 | 6 of 6, within 985 | |
| two followers, wiped + liar | 21 | 307 | 475 | 297 | 0 of 6 | |
| disks stall by 100 ms | 238 | 466 | 492 | 297 | 0 of 6 | |
| disks stall by 250 ms | 611 | 782 | 875 | 479 | 0 of 6 | |
| 80 ms signers | 304 | 548 | 554 | 472 | 0 of 6 | |
| flood, small saves | 69 | 302 | 364 | 297 | 0 of 6 | |
| flood, large saves | 11 | 301 | 471 | 297 | 0 of 6 | |
| flood, 200 keys | 28 | 302 | 520 | 297 | 0 of 6 | |

Some of the rows with `--saves-per-s 300 --seeds 3`:

| worst of the seeds, in ms | p99 excess | p99 wait | longest wait | stall | leader replaced | missed by |
|---|---|---|---|---|---|---|
| slow, searching | 195 | 409 | 838 | 396 | 0 of 3 | |
| slow by 200 ms | 112 | 300 | 932 | 435 | 3 of 3, within 1205 | |
| censor | 138 | 332 | 1831 | 281 | 3 of 3, within 1010 | |
| equivocate | 112 | 300 | 757 | 328 | 3 of 3, within 580 | |
| starve | 105 | 338 | 356 | 261 | 0 of 3 | |
| false busy | 138 | 332 | 1866 | 1569 | 3 of 3, within 1010 | |
| leader killed | 195 | 391 | 777 | 489 | 3 of 3, within 587 | |
| leader paused | 201 | 400 | 777 | 384 | 3 of 3, within 589 | |
| site lost + liar | 167 | 324 | 784 | 413 | 3 of 3, within 594 | |
| 80 ms signers | 303 | 547 | 557 | 521 | 0 of 3 | |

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

## The idle cost

Heartbeats now fall on the clock's whole seconds, so a leader's rings share syncs, signatures and packets. An idle primary
under `keel-lab up` went from 5.2% of a core to 4.4%, side by side on a crowded machine. The bar of 3% is not met. A profile
taken before the change had 69% of the time in the threads for the network and its alarms, which also make the lab's delays, and
about half in the kernel, waking threads. We left the pulses alone, since they are what finds a dead leader.

## What still gets through

- Two leaders in a row that are each only just too slow can put the second change of view after the 3 s onset.
- Two in a row that drop half their messages can make a save wait just over 2 s.
- Each client is sat on once before it knows. A leader that is otherwise prompt can do so again after each probation, which
  for a busy client is more than 1% of its saves. No attack of ours does that yet.
- In a crowded ring only the guaranteed share is timed: two requests for each user, and 64 in all. A leader can tell which those
  are, and could delay the rest. We chose that over letting any writer depose it.
- After a long outage, timeouts are stretched by up to 2.8 s, and two liars in a row could each use all of it. In 4,200 storms
  the longest time from the healing to the next save was 4.8 s, and the 99th percentile 2.9 s.
