# An overloaded narrow link

**Decided:** while other traffic holds the pacer at its floor, a block may send 150 kB. A link's probe counts even if it comes after the first blocks.
A member that measures a delay waits for trailing proposals.
**Status:** the target is missed. About 60% is answered, and leaders are still replaced.
**Code:** `machine/src/flow/uplink/pacer.rs`, `consensus/src/replica/catch_up.rs`. The branch `narrow-knobs` has every trial below, each behind a variable such as `KA=1`, and the counters.

## The problem

Behind 40 Mbit/s, `lab/overload.py` at four times the load answered 45%, and five leaders were replaced. With the built-in wide area it twice reported that a save was lost.

## No save was lost

The report came back at 40 Mbit/s, for 304 of 48,300 versions. All 304 were audit reads that timed out with no quorum. None was absent, different or untried.
The same folders were started again with no limit on the links, and all 48,300 were read back. Two runs at 10 Mbit/s passed their audits. The first two stores had been deleted.

The built-in wide area queues frames above TCP, and switches TCP's figures off between sites. So answers to reads start at 100 Mbit/s, never slow down, and queue without
bound ahead of votes. In its three audits the members complained 6, 12 and 29 times of a leader that certified nothing. In 35 audits with shaped packets at 40 Mbit/s they never did, and all 35 passed.
A server behind a TCP proxy is as blind.

## Where the link goes

The ramp carried 1,326 saves a second, and not the 1,500 that had been set by hand. These are all four primaries' kB a second, of 20,000, in one run:

| message | half the load: 623 saves a second | four times: 726 |
|---|---|---|
| proposals | 3,480 | 3,750 |
| outcomes, to clients | 2,780 | 5,640 |
| pushes | 1,250 | 2,170 |
| votes | 1,800 | 670 |

An outcome with its certificate and proof is 3.3 kB, and the mean save 1.4 kB. Only proposals are paced. The rest keeps a queue of 100 ms and more, so three of four pacers sat at
their floors for the whole overload. A block was 10 ms of that rate, which is three or four saves. Each such block has its own votes, and a client's outcomes share a proof only within
a block. So slowing down made each save dearer.

## What was tried

Four times 1,326, shaped packets, a development build. Up to six runs shared a crowded machine (load 70 to 180), so a difference of ten points means little.

| change | answered, % | leaders replaced |
|---|---|---|
| none | 55, 58, 50, 39, 59 | 1, 1, 6, 6, 2 |
| A: behind a busy leader, other members do not answer an offer until it is repeated | 66 | 1 |
| B: a retry to a full ring asks only f+1 members | 66, 57, 56 | 0, 5, 4 |
| A, B | 63, 69 | 0, 2 |
| A, B and C: missing blocks are waited for by the measured delay | 55 | 2 |
| A, B, C and D: no further witness while f+1 copies are on their way | 61 | 0 |
| A, B and W: the window never closes | 54 | 3 |
| A, B and P: the pacer bears a queue of 60 ms | 50 | 3 |
| F: a late probe counts | 54 | 1 |
| A, B, F | 50, 58 | 1, 0 |
| A, B and O: the floor is set by hand to 1.8 MB a second | 53 | 1 |
| H: a witness does not answer a late copy | 38 | 6 |
| X: no fetch while proposals trail by under 10 s | 46 | 3 |
| **L: large blocks once the link has been full** | 72, 78 | 2, 9 |
| A, B, L | 75, 77 | 5, 1 |
| A, B, D, F, L | 78 | 0 |
| A, B, C, D, F, L | 79 | 5 |
| F, L, X | 90 | 5 |
| **A, B, D, F, L, X** | 100, 103 | 1, 1 |

In the rows with L, A goes by the leader's hard work, and covers copies too. L as tried broke the pacer's test of a 50 ms buffer (68 ms at 32 Mbit/s). So the
final form applies only within 3 s of the rate's being at its floor.

That form with F answered 49, 60 and 74%, with 10, 6 and 3 leaders replaced, on a quieter machine and with no old build beside it. That is no proven gain, and may cost leaders.
The best row shows the second cause: with large blocks, X is worth over twenty points.

Behind 10 Mbit/s with shaped packets, the unchanged code answered 19% of 300, and 13 leaders were replaced. Its audit passed.

## Wrong guesses

- **That duplicate answers were the cause.** There are about two answers for each save, but removing some gave ten points at most. Requests that came after their outcome were about 13,000 in a run, and only 400 of them were witnesses' copies.
- **That the floor was too low.** It was: a server that proposed before its padding ended ignored the probe, and one had a floor of 540 kB a second after carrying 840. But a higher floor alone gained nothing.

## What was kept

Proposals may trail by 30 times the member's measured delay, up to 5 s. The gap between two may be only four times that delay, since a lost proposal must be fetched.
Large blocks begin only once a queue has stood for 450 ms. Without that, the pacer's own overshoot set them off, and a simulated link of 50 Mbit/s was reported as 39.

Each figure is one run, four times 1,326, in a release build on an idle machine unless it says otherwise.

| change | answered, % | leaders replaced |
|---|---|---|
| F alone | 60 | 5 |
| F, large blocks at once, and both trail and gap at 30 times | 89, and 76 on later code | 2, 9 |
| that, with A, B and D | 63 | 11 |
| that, with B and a shorter D | 61 | 7 |
| **as kept** | 65 | 3 |
| as kept, dev profile on a crowded machine | 63, 60 | 4, 6 |
| none, beside those two | 40, and no recovery | 6 |

A, B and D did not repeat their gain, so they are left out. The two limits above seem to cost much of the second row's gain, and were not measured apart.

## What is left

- Most complaints are of a late guaranteed request. Why it is late was not traced.
- D has no argument yet for a client whose first f+1 members are unreachable.
- Saves of the overload's first seconds still wait up to 30 s, since each connection starts with credit for 4,096.
- Answers to reads keep 10 Mbit/s, which is all of a 10 Mbit/s link.
