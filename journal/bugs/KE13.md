# KE13: `cp` changed permissions that it promises to keep

**State:** fixed

## How it showed

A file of mode 664 or 444 became 644. With an empty destination, `cp -r` gave the current folder the stored mode.

## Cause

The old mode was only passed to `open`, where the umask cut it. An empty path was opened as `.`, and taken for a folder that did not exist.

## Fix

The draft takes the old file's group and mode just before the rename. If the group cannot be kept, the new group gets no more than everybody has. An empty path is refused.

## Cost

None.

## Tests

`folders::a_file_or_folder_that_the_user_names_keeps_its_permissions` in `cli/tests/cluster`. Planted: `download-changes-a-files-permissions`.
