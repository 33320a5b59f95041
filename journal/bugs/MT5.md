# MT5: two sites both won `RENAME_NOREPLACE`, and their folders were merged

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

Two mounts each filled a new folder, and renamed it to `result`. Both succeeded.

## Cause

A rename was decided locally whenever the renamed folder was new, though other sites could know its new name. And Keel's move of a folder put no condition on that name but each file's own.

## Fix

A rename is local only if both names are inside new folders. Otherwise the folder is saved, and Keel moves it. A fresh read first checks the new name. The first request moves the marker, on the condition of what that read found, and no other is sent unless it succeeds. A folder without a marker gets one first. A file's `RENAME_NOREPLACE` also checks that no folder has the name.

Saving only the marker under the new name, and the files later, would be cheaper. But the folder would then be empty for a while, and another site's plain `rename` may replace an empty folder.

## Cost

Renaming a new folder now waits for its files to be saved and moved, and uses up their first names. In a split project it can give `EXDEV`, as for a saved folder.

## Tests

`of_two_sites_only_one_renames_a_new_folder_to_one_name` in `mount/src/tests/renames.rs`. Planted bug: `mount-renames-a-new-folder-without-keel`.
