# PU4: a synced SQLite database came back with 10 of its 210 rows, and `verify` agreed

**State:** fixed

## How it showed

A model tried another store's bug report. The database was open during one sync, so its `-wal` was saved. It then grew, and was closed.

## Cause

Without `--delete` the old log stayed beside the newer database, and SQLite replayed it. `verify --local` looked only for what Keel lacks.

## Fix

`verify --local` fails if Keel has more, and a sync counts what it leaves behind. That covers any format, but only tells. For the right rows by default, the options were:

| option | verdict |
|---|---|
| Delete by default all that a sync once copied | An instrument that empties its disk after each run would empty Keel. |
| Report the old log as a conflict | The download is still wrong until someone acts. |
| Delete by the name's ending alone | `travel-journal` beside `travel` is somebody's work. |
| Delete a log that the source lacks, if the source's file has the database's header | **Built** (`pair/logs.rs`), for SQLite and DuckDB. |

The log goes in the database's own job, just after it, so that no other file's failure holds it back. Before it would be worse: if the database then failed, Keel would have an old one without the log that repairs it.
If the log may not be deleted, the database is a conflict.

`verify` also asks for every file's bytes now, and not only after a recovery.

## Cost

A reader can see the new database beside the old log for one round trip, or until the next sync if this one is killed. `cp -r` deletes nothing, and an encrypted database has no such header: there only `verify` tells.
`verify` costs a round of receipts for each file, and a user who may only read fetches every byte.

## Tests

`sync::databases`, and `sync::histories`, which compares a download with the folder after each of 75 random saves.
