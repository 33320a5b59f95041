# FM12: `gzip *.csv` dismissed a conflict

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

A job lost a conflict, compressed all its results, and got a successful `sync`. The result held the colleague's bytes.

## Cause

[FM2](FM2.md)'s fix took any removal of a conflict's copy, or any rename in its folder, for the user's word. The copy keeps its ending, so a pattern takes it in.

## Fix

Only `keel pending --dismiss`, unmounting, or renaming the copy onto the name that it lost ends the failure.

Letting a removal count once an `fsync` has failed was weighed: SQLite's ignored `fsync` would arm that, which is FM2 again.

## Cost

Whoever removes a copy by hand must also run `keel pending --dismiss`.

## Tests

`a_conflict_fails_its_folders_fsync_through_later_saves_and_kills_until_its_copy_is_dealt_with` in `mount/src/tests/conflicts.rs`, with planted bugs. It used to demand that a removal ends the failure.
