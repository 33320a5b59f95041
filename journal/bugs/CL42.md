# CL42: at a full quota, removing a folder's last file left the mount unsaved

**State:** fixed

**Found by:** a model, testing the clients.

## How it showed

After `rm m/d/f`, `sync m` failed with `EDQUOT`, and `keel unmount` exited with 6. `keel pending` listed a save of `d/`.

## Cause

A folder with no marker gets one when it is emptied, or it would vanish. That save was treated as the user's own.

## Fix

That marker has the revision 0, since the user has changed nothing. If Keel refuses it, it is dropped.

## Cost

Such a folder then goes with its last file, as it does by `keel rm`.

## Tests

`removing_a_folders_last_file_needs_no_room` in `mount/src/tests/states.rs`, with a planted bug.
