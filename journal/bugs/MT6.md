# MT6: an S3 key with an empty part made `ls` of a running mount fail

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

After a save of `/d.txt`, listing the mount's top gave `EIO`.

## Cause

The feed's news made a slot for each part of a path, even an empty one.

## Fix

News stops at a part that no disk can hold, by the test that listings use.

## Cost

None.

## Tests

`a_path_that_no_disk_can_hold_is_not_listed` in `mount/src/tests/states.rs`.
