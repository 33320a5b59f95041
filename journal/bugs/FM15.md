# FM15: a file still hid a colleague's folder with no notice

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

One site saved `out/r.csv` after another had replaced the empty `out` with a file. Or a file was renamed onto a folder that another site had just made. Every `sync` succeeded.

## Cause

[MT9](MT9.md)'s fix looked only after a plain save, and only at the path's last part.

## Fix

Each update that makes a path is followed by one check of all its parts (`volume/namesakes.rs`): a save, an exclusive create, and the rename of a file or of a folder. A file's rename also looks first, and fails with `EISDIR`.

## Cost

A new path takes a read at the user's site for each folder above it. They are made side by side.

## Tests

`a_site_is_told_of_a_hidden_folder_however_it_has_made_its_path` and `a_file_that_is_renamed_onto_a_colleagues_new_folder_does_not_hide_it_silently` in `mount/src/tests/conflicts.rs`, with planted bugs.
