# VP4: `restore -r` brought back the later log that an earlier restore had deleted

**State:** fixed

## How it showed

A model found it, trying to break the fix of [UP10a](UP10a.md). A download had rows that the database never held.

## Cause

A restore deletes the log after it has saved the database. So for a moment the two lay together, and the log seemed to belong there.

## Fix

A deleted log comes back only if its database has the bytes that it had when that log was first or last saved, or new bytes that it got beside that log, as from a checkpoint. To delete the log first would be simpler, but a restore that then failed would have taken the present commits away.

The first version of this went by the log's last save alone. A test then showed that a log which had been restored ahead of its database counted as spent.

## Cost

In that last case it reads the database's history. If the restored version's original has expired, the restore passes for a checkpoint. So does one under a private project's next key.

## Tests

`a_deleted_log_comes_back_after_a_checkpoint_and_not_after_its_databases_restore`, in `cli/tests/cluster/plans.rs`.
