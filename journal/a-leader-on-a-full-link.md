# A leader on a full link

**Decided** (c435e86): each save has a witness, retries and most forwards name an id, the leader sizes its window
by delay, and one formula gives every deadline. [docs/inside/leaders.md](../docs/inside/leaders.md) has the policy and the files. It replaces the
timers of [a-leader-must-earn-its-place.md](a-leader-must-earn-its-place.md) and [overload-and-pacing.md](overload-and-pacing.md).
**Status:** the witnesses and the one formula hold. [A pacer](pacing-by-what-tcp-delivers.md) now keeps the leader within its link, and that entry answers the questions that this one leaves open.

**The problem.** A full link deposed an honest leader before it slowed that leader down, and every remedy was more load. See
[links-like-real-ones.md](links-like-real-ones.md) and [finite-links-and-processors.md](finite-links-and-processors.md).

## Three small fixes came first (b96482b)

- **A request's weight follows its size, for every operation but a save.** A `Share` of 1,900 keys had weighed as much as an empty save.
- **Every valid request is timed.** A list of operations had said whose requests count, and revocations were not on it. A member now
  runs a stranger's request dry. If it would change something, it has a share of its own, and all others have one share together.
- **No stall excuses a leader for ever,** and a member executes nothing more from a leader that has sent it an invalid block.

## Before and after, in the simulator

One ring at f = 2, with saves of 4 KiB. "Before" is 6ef84ab at one seed, and "after" is two to four seeds. The model of TCP changed
between them, after [tcp-or-quic.md](tcp-or-quic.md) showed it wrong. On the old model the step from idle took 500 ms and not 145.

| `keel-sim trials` | before | after |
|---|---|---|
| bulk copy, 500 Mbit/s | 660 saves/s; 10 leaders replaced; a light user's p99 excess 2,750 ms | 1,950 saves/s; none; 96 to 152 ms |
| bulk copy, 100 Mbit/s | 197 saves/s; 9; 9,287 ms | 354 saves/s; none; 162 to 333 ms |
| four times what 100 Mbit/s holds | 66 saves/s; 7 replaced; 12 times the least copies | 336 to 355 saves/s; 1, 1, 1 and 5 replaced; 1.4 to 2.2 times |
| a step from idle to 2,000 saves/s | p99 excess 2,391 ms; 3 replaced | 130 to 145 ms; none |
| the leader's site degraded | 3 replaced; 6,313 saves unanswered | 1 replaced; none unanswered |
| 1,200 clients | 1.38 times the least copies | 1.15 times (an earlier form) |
| 1,200 clients and a pause | no recovery; 3 replaced | recovery in 1.5 to 2 s; none (an earlier form) |
| the same, with cores 20% above the need | no recovery | **no recovery** in any form that ran to its end |

Liars gain in some rows. Figures are the worst seed's p99 excess and longest wait, in ms.

| two lying leaders in a row | before | after |
|---|---|---|
| searching, 40 saves/s | 382; 839 | 238; 658 |
| slow by 200 ms, 40 saves/s | 111; 812 | **588**; 1,131. One seed of six misses. |
| censors, 40 saves/s | 137; 1,889 | 111; 1,937 |
| searching, 1,000 saves/s | 174; 996 | 233; 1,045 |
| searching rashly, 1,000 saves/s | 195; 1,098 | **1,736**; 1,997 |
| censors, 1,000 saves/s | 113; 1,943 | 113; **2,346** |

The window for heavy users (c25981b) came later. At 8ce9057 the step from idle takes 163 to 187 ms, and the other rows at 40 saves/s
and on narrow links are about as above. The rows at 1,000 saves/s were not run again.

## Before and after, on separate machines

Sixteen virtual machines: at each of eight sites a primary of 8 cores, and a machine of 4 cores for its secondaries and users. Packets
are 1,500 bytes, and round trips are those of `tidewater.toml`. "Before" is b72736c and "after" is about c435e86. **Each figure is one
run,** and no run broke a promise. Times are in ms.

| | before | after |
|---|---|---|
| `bulk-copy.toml`, primaries' links of 500 Mbit/s | 4.75 MB/s; others' p99 excess 744; 28 leaders replaced; 2.15 times the least copies | 6.05 MB/s; 286; 3; 1.42 times |
| the same at 100 Mbit/s | 0.82 MB/s; 2,021 saves unanswered; 53 replaced; 13.95 times | 1.81 MB/s; none unanswered; others' p99 excess 1,977; **24 replaced**; 2.45 times |
| a quarter of the peak at 500 Mbit/s, healthy: the worst site's p99 excess | 106 to 130 | **153 to 211** |
| the same, in the first 5 s of a slow leader | 630 | 418 |
| the same, afterwards | 181 to 202 | **266 to 269** |

The collapse is gone, but the simulator promised more: it replaces no leader in either bulk copy, and the machines replaced 3 and 24.
We have not found why, nor why the healthy peak is slower than before. Those two questions come next.

We guessed that a new leader's first window was too large for 100 Mbit/s, and tried starting it at what the ring had lately carried.
That replaced 5 leaders in place of 3 at 500 Mbit/s, and 16 in place of 24 at 100 Mbit/s, where the others' p99 excess fell to 938 ms.
One run of each cannot tell that from noise, and it was one more rule, so we did not commit it.

We ran 8ccf66a on the same machines, again once each. The bulk copy at 500 Mbit/s gave 5.95 MB/s and a p99 excess of 281 ms for the others,
and replaced 5 leaders. With 0.1% of packets lost, a save in `one-ring.toml` took 79 ms at the median and 127 ms at p99 at 1,000 saves/s,
and 99 and 145 ms at 3,000 saves/s. The network alone costs 66 ms there, the bars are 80 and 125 ms, and no leader was replaced.

## Why a witness for every save

A leader can serve the requests that others have seen, and sit on the rest. The old client answered with suspicion, probation and a
ration of saves shown to all, and with 12,000 clients nearly every save went to all. One witness costs one copy, 3f+2 in place of 3f+1,
because it stays silent unless the leader is late. That is 1.14 times the least at f = 2, and 1.25 at f = 1, where the bar is 1.2.
A client that has had a late save uses f witnesses for a minute, so a busy client on a lossy path is nearly always at 1.29.

Prime's way, in which a witness sends the content to all and the leader orders only an id, would leave a leader no excuse. We did
not build it. It needs a round of acknowledgements among all members, which by our sums puts a neglected save over the bar of 400 ms.

## What failed

None of these forms was committed. Each is a few lines from the present code.

| tried | what happened |
|---|---|
| After a late save, change the witness for the next nearest | A slow leader makes saves late whoever the witness is, so clients went back to its accomplice: 781 ms. |
| A window that grows and shrinks by a share of each block | It acts on blocks that are a round trip old, and swung between empty and twice full at 100 Mbit/s. Aiming at `load × target / time taken` settles. |
| Stop the window whenever the oldest block is overdue | Best on narrow links, but with 1% lost some block is always overdue: 586 saves/s of 1,000. |
| Double a busy leader's deadline | No leader was replaced at four times the load, in six seeds. But a leader that is slow on purpose soon looks busy too, and one that added 300 ms outlasted its test. |
| Shrink the window for any late block | A delay that is not a queue starved the ring: 7.7 s under the searching leader. The window now shrinks only if it is full, or if the leader's own heartbeats queue. |
| A witness drops what a busy leader neglects, and its clients stop using it | Being busy for 300 ms bought a liar 5 s with no witness. |
| A witness keeps those requests, and forwards them when the leader is no longer busy | Each lull released a flood: four times the least copies, and six leaders replaced. Forwards now name ids. |
| Narrow the client's update window whenever a save is late twice | It stayed narrow after the leader was replaced: 893 ms in place of 113. |

**Wrong guesses.** We thought that a leader could tell a full link from a slow one by its blocks' times. It cannot: load that creeps
past the capacity and a delay that creeps up look the same. And we hoped to need no figure for capacity. A leader that imitates a
narrow link is a leader on a narrow link, as far as a member can see, so "busy" is judged against what other leaders have carried.

**The policy is not yet half a page.** Rules 11 and 12 exist for a window that overshoots, each added for a bad run. The better cure
is probably to ask the socket: a leader that proposed only while its connections had drained would not overshoot at all.
