# FR19: a restore gave back a right that `share` had lowered

**State:** fixed

## How it showed

A model found it, testing the fixes of recovery. An owner who had been made a reader was an owner again, and deleted a new file.

## Cause

The fix of [OP48](OP48.md) kept a note only if no right was left.

## Fix

The profile notes its last decision for each member of a project that is not private. `accept-loss` takes away whatever goes beyond that, under the same guard. It never raises a right.

## Cost

A small file for each person shared with, and a read for each in `accept-loss`. The note's format, which is in no release, has a new field.

## Tests

`accepting_a_loss_follows_the_profiles_last_decisions_and_names_those_that_it_cannot` in `cli/tests/cluster/lost_layout.rs`. Planted: `a-lowered-right-comes-back`.
