# MT9: one mount's new file hid another's new folder, with no notice

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

One site made `out/r.csv`, and another a file `out`. Every `sync` succeeded, and `out/r.csv` could not be read.

## Cause

`out` and `out/` are different paths, so neither save conflicts.

## Fix

After it has saved a new name, a mount looks for the other kind. The later of the two finds it, gives a notice, and fails its `fsync`. Renaming the file shows the folder again.

Looking before the save was weighed: both could find nothing.

## Cost

One more read at the user's site for each new file or folder.

## Tests

`of_two_sites_that_make_a_file_and_a_folder_of_one_name_one_is_told` in `mount/src/tests/conflicts.rs`, with a planted bug.
