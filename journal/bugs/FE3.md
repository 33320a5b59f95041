# FE3: two sites both renamed a folder to one name, if the quota delayed the first

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

A's rename succeeded though its file was refused. B's then replaced the empty `final`, and A's file later landed in B's folder.

## Cause

The rename ignored a refusal, and gave up the name's lease while the folder was empty in Keel.

## Fix

A new folder has its new name only once Keel has something below that. Its smallest file is saved alone, and if Keel refuses that, the rename is taken back and fails. A folder that cannot fit in the quota fails before anything is saved.

Keeping the lease while files are refused was weighed: it lapses once the mount ends.

If the mount is killed or cut off before that first save, for over a minute, another site can still take the name, and the two then share the folder as if each had made it. The first rename has not succeeded then.

## Cost

One more round trip for the rename of a new folder. No other name in the mount changes while its smallest file is saved.

## Tests

`a_new_folder_whose_files_are_refused_does_not_get_its_new_name` in `mount/src/tests/renames.rs`, with a planted bug.
