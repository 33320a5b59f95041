# UP17: a new SQLite database was saved with the journal that empties it

**State:** fixed

**Found by:** a model, trying the fixes since 0.3.0.

## How it showed

An import committed its first transaction while a sync uploaded other files. The sync exited with 0, and whoever opened a download lost every row.

## Cause

SQLite writes the header at the commit. So the plan saw no database, and read the journal before the commit and the file after it.

## Fix

A local file is a SQLite database too if its header is blank and a `-journal` lies beside it.

## Cost

A sync during that commit fails, as for any other database that is written while it is read.

## Tests

`a_new_database_goes_together_with_the_journal_of_its_first_transaction`, in `cli/tests/cluster/sync/databases.rs`.
