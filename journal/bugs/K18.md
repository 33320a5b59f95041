# K18: `keel status` could take a handover for a lost quorum

**State:** fixed

## How it showed

During a drain, `keel status` showed no quorum for a ring that was saving, and exited with 8.

## Cause

One member had answered from the new epoch, and the others a moment earlier from the old. Looking twice only made that rare.

## Fix

For 3 s of the ring's time after a handover, a member counts as voting if it answered from the epoch just before, with a recent state, and was voting or waiting for its seat. After a split, its answer for the parent ring speaks for the child.

## Cost

A member that misses a handover is reported up to 3 s later.

## Tests

`a_handover_that_some_members_have_yet_to_hear_of_is_no_lost_quorum` in `sim/tests/seats/observations.rs`, which mixes real answers from before and after a move. `a_split_that_some_members_have_yet_to_hear_of_is_no_lost_quorum_in_either_half` does the same for a split. Planted bug: `status-takes-a-handover-for-a-lost-quorum`.
