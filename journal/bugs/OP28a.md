# OP28a: after a restore, a file's only version with bytes expired

**State:** fixed. A model found it, fixing [OP28](OP28.md).

## How it showed

The recovered ring listed later versions whose bytes nobody had. The backups' version then expired as usual.

## Cause

A restored member set that version aside only if it had expired already.

## Fix

It sets aside its last version of every file that has been saved again since. That deletes a condition.

## What else was tried

Holding back the expiry was considered. But the rules of expiry cannot see bytes, and the members would have to agree on what is lost.

## Cost

More is copied out after a restore, still within half of the disk's room.

## Tests

`a_restore_keeps_the_backups_version_with_its_labels_and_what_only_a_cache_has` in `cli/tests/cluster/lost_layout.rs`.
