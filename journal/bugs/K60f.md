# K60f: a recovery that drops a whole epoch uses its number again, and the user is not told

**State:** open

## How it showed

While the fix of [K60a](K60a.md) was attacked, in the simulator. One member was down while it was replaced. A user saved version 2 in the new epoch, and then all of that epoch's members and the secondaries were lost.
The recovery went on from the replaced member, and another user's save got the number 2. A liar passed on the first user's `--if-version 2`, and it replaced that version.

In a test of the client alone, with no liar, the catalog then announces the recovered committee. The user's next read gives her the other version 2, and no error. That breaks P88.

This takes more than f faults and a site, and no survivor may have heard of the handover. If the catalog has announced the handover, `recover` refuses the plan ([I3e](I3e.md)).

## Cause

The recovery ends an epoch that a handover had already ended, so two committees have one number. A floor and the signature of rule F7 both name an epoch only by its number.
So the user's floor seems to come from after the cut, and her signature for the lost epoch is good in the recovered one.

## Fix

None has been tried yet. Each half changes a format, and the signature is of no use alone, since a client that misses the loss signs again.

- *The floor* could name its committee by hash. A floor whose committee is not in the chain is then past every cut from its epoch or before.
- *The signature* could cover that hash too, with a block valid only under that very committee. A member that is an epoch behind must still keep the update, or it is blamed as in [K60a](K60a.md).

## Cost

None.

## Tests

Both are expected to fail: `a_user_is_told_of_a_lost_save_though_the_recovery_dropped_its_whole_epoch` in `client/tests/core/splits.rs`, and
`a_liar_cannot_pass_on_an_update_that_was_signed_for_an_epoch_that_a_recovery_dropped` in `sim/tests/seats/recoveries.rs`.
