# K36: balancing makes a sudden overload worse

**State:** fixed in part

Under ruleset 1 the balancer keeps a moving average of how far each rate falls below its mean. It splits and moves only for what exceeds that, and a half's first measurement no longer replaces its average if a surge explains it.
The expected failure passes unchanged, and `an_overload_that_comes_in_surges_is_still_spread` shows that the load is still spread. The necessary moves still cost saves.
`a_move_costs_an_overloaded_ring_under_a_tenth_of_its_saves` in `sim/tests/seats/overloaded_moves.rs` is expected to fail: with primaries' links of 10 Mbit/s, moving the leader's seat cut the saves of 20 s from 225 to 168.
A first draft narrowed the sites' links and moved another member, which cut them from 201 to 181. An operator orders the move, since the simulator runs no balancer.
The rest of this entry is from before that.

## How it showed

At 2.4 times what a leader's link carries, balancing cut the saves that were answered by a third to a half, for a minute or more. One run made 129 decisions, which were not traced.

## Cause

By reading, a split or a move pauses the ring, and a joiner copies over links that are full already.

## Fix

None was tried. Ordering nothing for an overloaded ring was rejected: spreading is the only cure for a load that lasts, so a bad minute would become a lasting overload.

## Tests

`an_overload_that_comes_in_surges_takes_at_most_twice_the_decisions_of_a_steady_one` in `execution/tests/execution/balance_model.rs`, which is expected to fail. At seven times a ring's limit, the balancer made 26 decisions in half an hour if the rate was steady,
and 90 if it swung by up to 90% from period to period. At 2.4 times the limit it made 15 either way. So swings may explain the 129, but that is not shown.

No test shows the lost saves. The simulator has no scenario that joins full links and the balancer.

## A trace of the move

The test now counts 182 saves with the move, and 246 without. The project's ring never reaches its handover in those 20 s, so no pause for a new epoch is the cause.
From the time that the joiner has opened its replica, the ring saves about 10 a second, against up to 16. Its leader is deposed three times, for being late, and that also happens without the move.
We take it that the joiner's copying and following share the members' full links with the proposals, but did not count those bytes. Ranking them lower would put off the move that ends the overload. No fix was built.

## The bytes, counted

After [FU4](FU4.md)'s fix, the joiner took 22 MB in those 20 s, about equally from all four members. In seed 2, 4.5 MB of that came from the leader, whose link carries 25 MB in that time.
The six seeds saved 218, 224, 221, 186, 201 and 209 with the move, against 214, 247, 226, 251, 284 and 274. So the seeds differ among themselves by more than the tenth that the test allows.
A joiner could pass over a source whose echoes are late, but a slow liar with prompt echoes would then get all its requests. That was not built.
