# UP10a: `restore -r` brought back a database's old log

**State:** fixed

**Found by:** a model, reading the code behind [UP10](UP10.md).

## How it showed

A sync deletes a log once its database is closed. A restore of the folder's deleted files put that log beside the newer database.

## Cause

To the restore it was a deleted file like any other.

## Fix

A log stays deleted if its database was saved with that delete, or since, with other bytes ([VP1](VP1.md)).

## Cost

A few reads for each deleted file that is named like a log.

## Tests

`a_restore_of_deleted_files_brings_back_no_log_of_an_older_database`, in `cli/tests/cluster/sync/databases.rs`.
