# VP2: `cp --version` of a database deleted the log of that very state

**State:** fixed

## How it showed

A model found it, trying to break the fix of [UP9](UP9.md). It fetched version 1 of a log, and then version 1 of its database. The second copy removed the log, and exited with 0.

## Cause

That fix spared the destination's log only if the database's latest version was copied. It is the mistake of [VF1](VF1.md), in `cp`.

## Fix

For an older version the log stays if it has bytes that the source's log had while that was the database's version. Our first fix took only the log of the moment of the save, though a log grows while its database stays the same.

## Cost

Only if the destination has such a log: the log's history since that version, a search of the database's for each log that lay beside it, and a comparison with each of the same size.

## Tests

`an_old_version_of_a_database_keeps_a_log_that_it_has_had`, in `cli/tests/cluster/sync/databases.rs`.
