# KF6: erased versions still counted towards `--keep-versions`

**State:** fixed

## How it showed

With `--keep-versions 3`, an owner deleted three bad versions, oldest first. Two saves later the good one had been dropped for good, though the file had only one other old version.

## Cause

The limit was applied to a difference of version numbers, corrected only for rollbacks. An erased version left its number in that difference.

## Fix

The ring keeps the length of each file's history, which changes in one place (`change_history`). A save, or the sweep after a lower limit, drops the oldest version only while
that length is over the limit. The correction for rollbacks is gone.

The length is not in the latest version, since an erasure would then change a version that has been certified. And the sweep does not count versions as it passes them, since an erasure between
two of its batches would make that count too high.

## Cost

A save that lengthens a history writes one more entry of the map, so the state has one more entry for each file that has a history. The time was not measured.
A version has lost its field `undone`, which changes the format of certificates and of the state.

## Tests

In `execution/tests/execution/`: `an_erased_version_counts_towards_no_limit`, `a_new_limit_keeps_the_newest_of_the_versions_that_are_left` and
`a_version_that_is_current_again_counts_towards_no_limit_and_shields_no_other`. The planted bugs are `erased-version-still-counts` and `rollback-evicts-a-version`.

## Attacked

It held through 1,500 random saves, deletes, erasures, rollbacks, moves and changes of the limit, and then a split: `no_mix_of_changes_drops_a_version_that_the_limit_on_versions_has_room_for`.
That a removal clears the lengths was only read.
