# MT11: after a kill, a new mount said that a synced file did not exist

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

After `rm -r out; echo one > out; sync out` and a kill, the next mount lacked `out` until the old folder's markers were removed.

## Cause

A pending removal of either `out` or `out/` was taken to mean that nothing had the name.

## Fix

That holds only while the last thing that had the name was removed by this running mount. Otherwise the name is read, and a removal hides only its own path.

Making the file's save wait for the folder's removal would not have helped a journal that an earlier release had left.

## Cost

None that was measured.

## Tests

`a_pending_removal_of_a_folder_hides_no_file_of_its_name` in `mount/src/tests/states.rs`.
