# OP16: `back-up-key` to a stick that was not there wrote to the profile's own disk

**State:** fixed

## How it showed

A model, testing the operator's tools, found it with the help's own example.

## Cause

`files::write` made any missing folder.

## Fix

It makes none. That holds for a backup, a recovery key, an administrator's key and an invitation. Those that send a request look first. An empty mount point cannot be told from a folder, so `back-up-key` says if its file is on the profile's disk.

## Cost

A script that relied on the folder being made needs a `mkdir`.

## Tests

`folders::documents::no_key_is_written_to_a_folder_that_is_not_there`.
