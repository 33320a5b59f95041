# A review of uploads

This review is model-made. It covers pushed chunks, errands and `Action::CompleteFromPart`, and the tests that changed with them.

## Slow relays

The test slowed members 0 and 2. In the tree they relay nothing, so its author chose two that do. We ran all 21 pairs before and after the change.

| ms for 3 MB | chain (before) | tree |
|---|---|---|
| healthy | 1,070 | 618 |
| members 0 and 2: first and third save | 13,143 and 1,430 | 715 and 813 |
| the worst pair's sixth save | 11,487 | 1,504 |

So the change hid no fault of the tree. But an upload that fills a link still takes the chain, and the test no longer did.
We first tried to reach the chain with narrow links. At 200 Mbit/s, 16 MB took 2.4 s, and then 5.2, 8.0, 3.7, 2.2 and 2.1 s beside that pair. The third save is 6% over the old test's
limit, on another workload and a mix of both routes. So a test can now turn pushes off, and the old test is back with its own members, seed and limits.

The sweep also showed an old fault. In the chain, 6 of the 21 pairs still cost 10 to 11 s at the sixth save. Two of those pairs do not include the entry member.
We did not find the cause. It is now part of K45, with an expected-to-fail test.

## The limit for liars

The limit was raised from 33,000 to 33,548 ms after a failure. It is meant to be the time with pulled chunks, so we measured that again, also on new seeds.

| seeds | pulled | pushed |
|---|---|---|
| 1 to 4 | 33.56 s | 33.26 s |
| 5 to 8 | 44.7 | 37.6 |
| 9 to 12 | 47.0 | 31.9 |

The limit stands. It bounds only the sum: with liars 1 and 4, seeds 1 to 4 took 16.8 s against 12.8. The other seeds did not repeat that.

## A gateway's memory

The deleted test and its replacements check constants. We measured a new gateway's growth for 256 MiB, with the lab's delays, once from each of one or two sites.
A PUT took 49 MiB, a stalled GET 48 and a copy 55. So P41's 60 MiB holds, with 5 to spare where it had 19. The manual's table was out of date.
No test would notice if a copy stopped halving its two windows.

## Errands and completions

We found no fault. An errand's signature binds the cluster, ring, project, content, courier and time. Each member checks the right itself, and the quota as for any receipt.
We ran a new client against six attacks by the leader, the courier or both, at two sizes. All 36 saves succeeded, at most 0.6 s later than a connected client's.

`CompleteFromPart` names its content, and needs receipts or inline bytes as any save does. It takes nothing on the part's word, so rule T6 asks for no mark.
It then runs the same write as a `Save` that completes an upload. This part was only read.
