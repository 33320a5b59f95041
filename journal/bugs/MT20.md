# MT20: a rename that failed removed the empty folder that was its target

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

`mv -T draft final` failed for a quota, and `final/` was gone.

## Cause

The target was removed before Keel was asked to move anything.

## Fix

The move replaces the target's marker, in the same request.

## Cost

None.

## Tests

`a_rename_that_fails_leaves_its_target` in `mount/src/tests/renames.rs`.
