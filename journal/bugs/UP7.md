# UP7: `cp -r` left an old log beside a newer database, if a reader had opened it

**State:** fixed

**Found by:** a model, trying the fixes since 0.3.0.

## How it showed

A reader opened a finished database just after the listing. `cp -r` exited with 0, and Keel's old log undid half a transaction.

## Cause

`cp` spared the destination's log whenever the source had one at that moment, in case another command were to copy it.

## Fix

It spares one only if the user has left that log out, by `--exclude` or by naming the database alone, and a local one has bytes. Otherwise the listing decides, as in `sync`. That holds for a source in Keel too.

## Cost

None.

## Tests

`a_readers_log_spares_no_old_log_at_the_destination`, in `cli/tests/cluster/sync/databases.rs`. No test has a log that comes between the listing and the look.
