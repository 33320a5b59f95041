# E2: a download went through a link that a co-writer had planted

**State:** fixed

## How it showed

A co-writer saved `work/data` as a link to `../.ssh`, and a sync made that link. `keel cp -r keel://demo/work/data work/data` then replaced `authorized_keys`, and
`sync --delete` deleted the user's own files.

## Cause

The folder that the user names was opened with links followed, on the ground that the user had typed it. Only `cp` of one file checked its last component.

## Fix

Checking the last component is not enough: a shell adds a slash, and `work/data/sub` goes through the same link. So the profile notes each link that a download
makes, by its name and target, before making it (`folder/links.rs`). `cp` and `sync` resolve the folder that is named, from the shell's `PWD`, and refuse it if
such a link is on the way. That holds for a source folder too, which would otherwise be uploaded to the co-writer. Any other link as a destination needs a final slash.

The check is made when the command starts. It does not know the links that other profiles or other tools made.

## Cost

Each downloaded link costs an empty file in the profile, and two syncs of a folder. Not measured.

## Tests

`folders::no_folder_is_named_through_a_link_that_a_download_made` in `cli/tests/cluster`, and links in `sync_model`. Planted: `download-goes-through-a-downloaded-link`.
