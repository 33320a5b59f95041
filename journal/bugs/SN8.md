# SN8: after an S3 rollback, `restore` brought back the wrong version, and the limit dropped the right one

**State:** fixed

## How it showed

A model found it, testing retention with S3's versioning. Deleting the `null` version made version 1 current again, past a replaced version 2. After `keel rm`, `keel restore` brought back version 2. With `--keep-versions 1`, the `rm` dropped version 1 for good.

## Cause

The limit on number, the sweep, `last_kept` and the estimate of `project set` all ordered old versions by number. A restoration is dropped when it is replaced, so the version that it stood for fell back to its first place.

## Fix

`Version::was_current_before` is the one order, and all four use it. Under ruleset 2, a version whose restoration is replaced notes that restoration's number, as `last_current_as`.

The time in `replaced_again` would have needed no new field. But two blocks can have one stamp, and a ring's time can fall, and either could then drop the wrong version. Times are used only for versions that were restored under earlier rules, which have nothing else.

The ring's search goes up from the lowest number, and ends at the first version that was never restored. It looks at 16 at most, since an owner with a client of her own could make it as long as the history. Through S3 the answer is among the first two. An index by recency would be exact, but would cost every save a write.

## Cost

Ruleset 2, and 8 bytes in a version that was restored and replaced. A plain save reads what it read before. `restore` and `ls --deleted` read a file's whole history if there is a gap in its counts above the newest version with content.

## Tests

`a_restore_brings_back_the_version_that_was_current_last` in `cli/tests/cluster/kept.rs`. In `execution/tests/execution/calls.rs`: `the_limit_on_versions_drops_the_one_that_was_current_longest_ago`, `a_version_that_was_restored_under_earlier_rules_keeps_its_place`,
and `e5_the_second_rules_drop_the_lowest_number`, which shows the bug under ruleset 1. The seeded `no_mix_of_changes_drops_a_version_that_the_limit_on_versions_has_room_for` now checks the order too. Planted: `limit-drops-the-lowest-number` and `restore-takes-the-highest-number`.
