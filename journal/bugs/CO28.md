# CO28: after a restore from before a split, the child ring's last readable versions were deleted

**State:** fixed

## How it showed

A model, testing the core, restored all primaries to before a split, and recovered with the secondaries up. A later save had no bytes. In the lower half the backups' version was set aside, and in the upper half it was not.

## Cause

A member that skipped a split gave the child ring's replica nothing. So when the child took the secondaries' state, it had none of its own to compare, and the parent compared only the keys that it still had.
The same gap let a survivor drop the last state that had a child ring's files (CO25).

## Fix

As soon as a member asks for a copy, it hands its final state to each child ring whose split that copy will skip, as it does for a split that a recovery completes. The child stores it, is then like any member that is behind, and passes it on to its own children.
A copy on top of such a state may find nodes under the ancestors, so the store looks for inherited nodes again at its next checkpoint.

## Cost

A member that skips a split copies its old map once for each child ring, on its own disk.

## Tests

In `sim/tests/seats/set_aside.rs`: `a_backups_version_is_set_aside_in_whichever_ring_has_split_off_with_it` and `a_member_that_skips_a_split_keeps_the_child_rings_files_until_it_has_copied_them`. Planted bug: `s2-a-skipped-split-drops-the-upper-half`.

## What else was weighed

- **The parent sets the whole upper half aside.** It cannot tell which files need that, so the ones that do might find no room.
- **Hand the state on only when fenced.** In CO25 the parent has copied long before the fence.
