# B14: after a recovery, members prepared a block on a handover that the recovery had passed over

**State:** fixed

## How it showed

A lying leader had the members hold a handover that they never prepared, so a recovery went on from its parent. In the new epoch it proposed a block on that handover. The survivors prepared the block,
and a new member could never execute it.

## Cause

Execution took any handover of the epoch before as a parent, even in an epoch that a recovery had begun.

## Fix

Such an epoch builds only on the header that its order names (`resume` in `execution/src/execution.rs`).

## Cost

None. No format changes.

## Tests

`no_member_prepares_a_block_that_the_others_can_never_hold` in `consensus/tests/member/past_the_cut.rs`. Planted bug: `recovery-builds-on-a-handover-that-it-passed-over`.
