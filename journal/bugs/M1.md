# M1: `sync` took a restored backup for an edit

**State:** fixed

## How it showed

A folder came back from last week's backup. `sync` saved its old file over the newer one, and every other folder then followed, all with exit code 0.

## Cause

Any change of the source counted as progress.

## Fix

`sync` now has one rule, in `sync/judge.rs`: it replaces or deletes a file only if a sync has seen those very bytes on both sides, and the source has not gone back.
The source has gone back if a file has bytes that an earlier sync replaced, for which the record keeps a digest of each, or a time before the recorded one.
A backup also lacks newer files. So a delete needs its local folder to be the same one, with a time after the file was synced. After any such sign, nothing is deleted.

A backup that is restored in place and then changed, and that shows none of these signs, cannot be told from the user's own edits and deletes.

## Cost

Going back on purpose needs `--force`: after `keel restore`, a checkout of older work, or deleting from a folder that was built anew. The record grows by 16 bytes for each
replaced version. A changed file that has the size of a former one is read once more. Not measured.

## Tests

`sync::a_folder_that_comes_back_from_a_backup_replaces_nothing` and `..._deletes_nothing` in `cli/tests/cluster`, and backups in `sync_model`.
Planted: `sync-takes-former-bytes-for-an-edit`, `sync-takes-an-older-time-for-an-edit`, `sync-deletes-what-a-backup-lacks`.
