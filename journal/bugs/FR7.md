# FR7: after a restore, a file that had been edited and renamed lost its only bytes

**State:** fixed. A model found it, trying to break the fixes of recovery.

## How it showed

The new name had no bytes. The backups' version, under the old name, expired and was set aside nowhere.

## Cause

The fix of [OP28a](OP28a.md) kept a version only if its name had later content. A move leaves a delete there.

## Fix

A restored member sets aside its last version of each name, unless that name still has the same content. Following moves would miss a user who saves `v2` and deletes `v1`.

## Cost

Files that were deleted on purpose since the backups are set aside too, within half of the disk's room.

## Tests

`a_restore_keeps_the_backups_version_with_its_labels_and_what_only_a_cache_has`, in `cli/tests/cluster/lost_layout.rs`.
