# KC8: a member that lagged let the leaver delete a file too soon

**State:** fixed

## How it showed

A member that was a few blocks behind at a handover learnt of the new epoch, checked its old state, and said that it had all content from before that epoch. The leaver deleted the third copy of a file that was saved in the missing blocks.

## Cause

An inventory took its epoch from the newest epoch that the member knew of, and not from the state that it had checked.

## Fix

An inventory takes its epoch from the certified header (`Snapshot::epoch`), and a new pass begins when that header passes a change of members. `drain` takes a joiner to have all content only by such an inventory.
A leaver no longer counts an old heartbeat. The simulator now checks, whenever a chunk is deleted, that each save of it is still on 2f+1 disks.
The storms of `cargo xtask sim --faults handovers` mix such a handover with lags, splits and restarts.

## Cost

A leaver waits for the members that lag.

## Tests

In `sim/tests/seats/leavers.rs`: `a_member_that_lags_does_not_say_that_it_has_all_content_after_a_few_blocks`. The planted bug is `leaver-deletes-on-the-word-of-a-laggard`.
