# KF1h: commands failed with a profile on a network file system

**State:** fixed

## How it showed

A model found it by reading the profile's code. Nothing was lost: the command ended with an error.

## Cause

Some network file systems refuse to sync a folder, and the profile and a sync's record both demanded that. And where another machine has replaced a file, NFS answers `ESTALE`. The profile read again only after `ENOENT`.

## Fix

Both pass over that refusal. A stale handle counts as a file that has been replaced.

## Cost

Where no folder can be synced, a new name is only as durable as that file system makes it. A mount's journal still needs a folder that syncs.

## Tests

`a_profile_works_where_no_folder_can_be_synced_and_a_handle_goes_stale`, in `cli/tests/cluster/preloaded.rs`, injects both errors. No real NFS was tried.
Planted: `profile-fails-at-a-stale-handle`, `profile-needs-a-folder-that-syncs` and `sync-record-needs-a-folder-that-syncs`.
