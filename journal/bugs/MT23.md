# MT23: a file that was open during its rename went on reading its bytes at the old path

**State:** fixed

**Found by:** a model, following a lead.

## How it showed

Only on the tests' fake cluster. Once the old path's ring had dropped the bytes, as it may after a split, reading and saving the file failed with `EIO`.

## Cause

Its reader, and any change that began during the rename, named the old path.

## Fix

Both follow the rename.

## Cost

None.

## Tests

`a_file_that_is_open_during_its_rename_needs_nothing_of_its_old_path` in `mount/src/tests/renames.rs`, with a planted bug.
