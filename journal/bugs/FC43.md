# FC43: `rm` refused a folder that was named together with all its files

**State:** fixed

## How it showed

A model found it, trying to break [CL64](CL64.md)'s fix, which caused it.

## Cause

The check for an empty folder counted the files that the command was about to delete.

## Fix

It leaves those out.

## Cost

None.

## Tests

`folders::copies::a_folder_with_files_is_deleted_or_restored_only_with_r`.
