# PB3: `sync --delete` took a missing bind mount for deleted files

**State:** fixed

## How it showed

A model, checking the promises, found it.

## Cause

A bind mount has the file system's id of the folder above it.

## Fix

For a file in such a mount below the top, the record mixes the bound folder's inode into that id. A record of an earlier release still matches, and the next sync renews it.

## Cost

One `statx` for each folder.

## Tests

`folders::mounts::a_missing_bind_mount_deletes_nothing`. Planted: `sync-ignores-a-bind-mount`.
