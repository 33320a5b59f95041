# CO26: after splits, a save that fitted the quota was refused

**State:** fixed

## How it showed

A model found it, testing the core. After three splits, the rings' room added up to 196,608 bytes less than the quota less the use, and a save that fitted exited with 6.

## Cause

Each ring has 64 KiB of names free, so a split lowers the use. Shedding lowers a ring's share with its bytes, so nobody got that room until a recount.

## Fix

From ruleset 2 on, the split adds it to the credit that it halves. It finds how much of the free room each half uses from at most 2,048 versions on each side.

Two other ways were weighed. A recount after each split closes every ring of the project until all have answered. Giving the child a flat 64 KiB lets a small project pass its quota.

What is left is W19's old error, for names that cross a ring's 64 KiB in the seconds in which it sheds. It can now arise in each half, since no room is held back. The next recount ends it.

## Cost

Ruleset 2. A split inside a project with a limit reads up to 4,096 entries.

## Tests

`w19_after_any_splits_the_rings_have_all_the_room_that_is_free` in `execution/tests/execution/counting.rs`. Planted: `w19-split-loses-room`. Two older tests expected the missing 64 KiB, and now demand that the shares add up to exactly the quota.
