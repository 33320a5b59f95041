# MT8: a mount missed its own synced writes to a file that a colleague had removed

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

A log stayed open while a colleague removed it. Reads by name then lacked synced lines, and two descriptors of one mount conflicted.

## Cause

The file was saved again, but its node never got its name back. So the name got a second inode.

## Fix

`name_again` gives the node its name, and any missing folders on the way, when its change is to be saved again and when it has been.

## Cost

None.

## Tests

`an_open_file_that_is_saved_again_has_its_name_back` in `mount/src/tests/states.rs`, which also moves the folder away.
