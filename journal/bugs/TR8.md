# TR8: `group remove` said "no longer in", and the member kept her rights

**State:** fixed

## How it showed

A model found it, testing trust between users. A manager invited `ada`, who was enrolled as `ada@lab`. `group remove lab ada` then removed another user of that name, who had never been in the group, and exited with 0.

## Cause

The command never looked at what was so before. `unshare` had the same mistake.

## Fix

Both read first, and say "no longer" only of someone who had the right. Otherwise both fail with 3 if the name with a group's suffix has the right, and name her. `group remove` also fails for a user whom no manager has ever added or removed.

A repeated command still succeeds, since the advice after an outage is to run it again. The request is sent in every case, since a ring may have a right that a recovery took from the ring that decides. Adding the suffix by guess was rejected: a repeated removal of `ada` would then remove `ada@lab`.

## Cost

One fresh read for each `unshare`, `group add` and `group remove`.

## Tests

`no_command_says_that_it_took_a_right_from_someone_who_never_had_it` in `cli/tests/cluster/groups.rs`. Planted: `removal-of-a-stranger-succeeds`.
