# FM19: a refused copy of an unread version made other renames fail

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

The copy of a colleague's version did not fit in the quota. Every rename in the mount then failed with `EDQUOT`.

## Cause

A rename first saves all closed files but conflicts' copies. The copies that [WN1](WN1.md)'s fix added were not known as such.

## Fix

They are left out too. The copy stays pending, and `fsync` of its folder fails until it is saved or removed.

Holding the overwrite back until the copy is saved was weighed: that closed file would block renames in its turn. The colleague's version is in the history meanwhile, if the project keeps one.

## Cost

None.

## Tests

`a_refused_copy_of_an_unread_version_fails_fsync_and_no_rename` in `mount/src/tests/conflicts.rs`, with planted bugs.
