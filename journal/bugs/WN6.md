# WN6: a listing at a time showed a subfolder that was made later

**State:** fixed

## How it showed

A model found it, reading the manual's warnings. A folder was made, and its file's first version was erased. `ls --at` a time before all that showed the folder, and exited with 0.

## Cause

A listing of one level showed every subfolder that may have existed.

## Fix

It goes on through the subfolder until some file shows that it existed. If none does within a page's proof, the listing fails and names the file, as it does for a file at its own level.

## Cost

Such a listing now exits with 3. The other files and folders can still be read by name.

## Tests

`n5_a_folder_is_listed_at_a_time_only_if_a_kept_version_shows_that_it_existed` in `execution/tests/execution/snapshots.rs`. The last line of the test before it demanded the guess, and now demands the failure. Planted: `n5-doubtful-folder-is-left-out`.
