# GW6: a folder of mode 700 came back as 755 after an S3 tool replaced its only file

**State:** fixed

## How it showed

A model, testing the gateway, deleted and put again the only file of such a folder, and downloaded it.

## Cause

The gateway deleted a folder's marker with its last object, whatever the marker held.

## Fix

It deletes only a marker that says nothing more than a file in the folder would: one with no mode, 755 or 775, and no other label.

## Cost

A tool that deletes a tree leaves the other folders, empty. They are listed, and it can delete them by name.

## Tests

`s3::a_folder_with_its_own_permissions_or_labels_outlasts_its_last_object` in `cli/tests/cluster`. Planted: `s3-drops-a-folders-permissions`.
`test_a_tool_that_deletes_all_that_it_sees_leaves_nothing` had a top folder of mode 700, and so asserted this very loss. That folder now has 755.

## What else was weighed

Never deleting a marker would leave every tree that a tool deletes as empty folders, which zarr takes for members and which stop `DeleteBucket`. Hiding those from listings takes a scan of each subfolder's deleted files, in every listing of its parent.
