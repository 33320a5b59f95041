# FC39: `diff` hid the top folder's permissions, which `publish` then changed

**State:** fixed

## How it showed

A model found it, trying to break [CL65](CL65.md)'s fix, which left the top out.

## Cause

`diff` and `publish` each had a comparison of their own. `diff` also hid empty folders, the permissions and times that Keel lacks, and files whose bytes a recovery has lost.

## Fix

Both call `changes_to_save`. `diff` leaves out only a folder that shows by a line for something in it. Neither counts the setgid bit that a folder has from the one above it, which `publish` used to save.

## Cost

`diff` prints `~ ./` after a copy into an existing folder with other permissions, and `~` for each file that came through a pipe or S3.

## Tests

`sync::likeness::diff_shows_the_top_folder_and_empty_ones`, and `sync::histories`, which publishes whenever `diff` is silent. `diff_shows_and_publish_saves_the_permissions_that_keel_lacks` now demands three more lines.
