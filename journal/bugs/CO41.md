# CO41: a member that had copied a state freed nothing for an hour

**State:** fixed. A model found it, testing the core.

## How it showed

A member was off while 60 MB were deleted, and caught up by a state transfer. The others freed the space within seconds. It kept all of it.

## Cause

A transfer pins the whole range until a checkpoint 20 s later. The pass that follows the transfer began after 1 s, could discard nothing, and counted as whole.

## Fix

The checkpoint that releases those pins schedules a pass that only collects.

## What is left

A small file that is deleted within about 20 s of its save is still pinned by its block during the pass. Its space comes back with the next pass, within the hour.

## Cost

One more such pass after each state transfer.

## Tests

`a_member_that_has_copied_a_state_collects_once_the_copys_pins_have_ended` in `sim/tests/retention.rs`. Planted: `nothing-is-collected-after-a-copy`.
