# K60q: two signatures of one update get a leader blamed at a recovery

**State:** fixed, by [eras](../eras.md). What follows is about the rules before that.

## How it showed

By reading, in an attack on the fix of [K60a](K60a.md), and then in the simulator. A leader held an update that was signed for epoch 1, before a recovery. It was the last to learn of the recovery, which began another epoch 1.
The other survivor forwarded the update as signed for that one, and later complained that the leader was late. With a first signature for epoch 0, nobody complained.

In some 40 timings, at f = 1 and 2, at most one member complained, the leader stayed, and the update applied. A view change was not brought about, and is not ruled out.

## Cause

A member takes another signature of a pooled update only if its epoch is higher (`take_in` in `consensus/src/replica/intake.rs`). So the leader keeps the one that the recovery voids, and drops the update as it enters the epoch.
It cannot tell yet which lineage is the real one.

## What was weighed

Nothing was tried in the code. To prefer the later lineage would let a user displace a good signature with an invented lineage, and so get a late leader blamed at every handover, not only at a recovery.
To prefer the signature of a member that says it is ahead would let a liar do the same.

## Tests

`a_leader_that_is_late_for_a_recovery_keeps_the_update_that_was_signed_for_it` in `sim/tests/seats/recoveries.rs` is expected to fail.
