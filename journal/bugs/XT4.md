# XT4: `sync` and `cp -r` saved half of a transaction that began during their listing

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

With each `stat` slowed to 10 ms, a download had 4,276 rows of an update that was never committed. The command had exited with 0.

## Cause

A listing reads the names first and the stamps later. So it had the stamp of the half-written file, and no journal. Nothing looked for a log while the stamp stood.

## Fix

[A database is one thing](../a-database-is-one-thing.md). After the last reading each log is looked for by name. One that was not listed makes the pass begin again.

## Cost

A database that `--follow-links` reaches is refused while it has a log, since that lies outside the folder. It used to be saved without it.

## Tests

`no_database_is_saved_without_a_log_that_the_listing_missed`, in `cli/tests/cluster/sync/databases.rs`, and the tests in `sync/src/database/one_state.rs`.
