# KQ3: a replayed fence with a lower header held up a recovery

**State:** fixed

## How it showed

In the simulator, a survivor had missed a save and a view change. Someone sent it the fence 100 times a second, with the header that it held already. It never fetched the chosen header, and `recover` gave up.

## Cause

The header that comes with a fence is not signed, and each one took the place of the one before.

## Fix

The member keeps the headers that it is asked for, and tries each in turn, the highest first (`consensus/src/replica/choices.rs`). Signing the choice was rejected, since it would take a fifth file of orders.

A liar that has prepared headers above the chosen one, and withholds their blocks, can still cost a few seconds for each. That was not tested.

## Cost

Memory for up to 1,024 quorums in a fenced member.

## Tests

`a_fence_that_is_replayed_with_a_lower_header_does_not_hold_up_a_recovery` in `sim/tests/seats/successors.rs`. The planted bug is `recovery-fetches-only-the-last-choice`.
