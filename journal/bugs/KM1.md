# KM1: `sync` took a restored backup for an edit

**State:** fixed, but for a limit: a sync cannot tell an edited backup from an edit. It no longer tries, and what it replaces still exists. See [Never a last copy](../never-a-last-copy.md). The fix below has been deleted.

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

## Attacked

A backup that a sync had reported was forgotten as soon as its signs were: one more edit replaced the newer work, and one new file in the folder let the deletes through.
The record now keeps such names in doubt until the two sides agree on them again. Only an older time counts for that, since an undone edit has former bytes too, and the next edit should go through.
The test is `sync::later_work_on_a_backup_does_not_hide_that_it_came_back`. Planted: `sync-forgets-that-a-backup-came-back`.

**Open:** a backup that is restored in place and changed before any sync sees it. The file then has the same inode, bytes and times as if the user had typed that text over the newer one, so no rule
that lets an edit through can refuse it. A mark in an extended attribute would not help, since most tools restore none. The newer version stays in Keel's history, for as long as the project keeps versions.
`sync::a_backup_that_is_edited_before_any_sync_sees_it_replaces_nothing` is expected to fail.

A file that goes back to earlier bytes on purpose, as `.git/HEAD` does at a change of branch, is a conflict at each sync until it changes again or is forced. That is the price of this fix.

## Why the rest has no fix

Take two users. One copies last week's file over the synced one, and adds a line. The other decides to go back to last week's text, and adds the same line. They may make the very same system calls, so the disk
and Keel are in the same state for both, and `sync` must do the same for both. The second's edit has to be saved, so the first's is too.

Two signs that some restores leave were weighed, and not used. A folder whose change time has moved and whose modification time has not is also left by every `rsync -a` or `cp -a` of new work into it, and is wiped by the next new file.
A file that begins with a former version's bytes is also any log that was cut back to its header. Each would turn everyday work into conflicts, and teach people `--force`, which protects nothing.
