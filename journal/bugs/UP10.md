# UP10: `keel restore` put an old database beside a later log

**State:** fixed

## How it showed

A model found it. After `restore -r --at`, a download had rows that the database had never held together.

## Cause

A restore knew nothing of databases. It left the files that were not there at that time, logs too.

## Fix

A folder's restore deletes a later log of each database that was there at that time. For one file, see [VF5](VF5.md), which is open. The file's first bytes tell a database, by the function that `sync` uses.

## Cost

A few reads for each later file that is named like a log. The logs go after the database has come back, so a reader in between can still see the two together.

## Tests

`a_restored_database_loses_its_later_logs`, in `cli/tests/cluster/plans.rs`.
