# TL6: `sync --delete` kept a name that had just been removed

**State:** fixed

**Found by:** a model, testing [one moment](../one-moment.md).

## How it showed

A job moved ten files a second in a synced folder of 4,500. A sync exited with 0, and Keel had both `todo/12` and `done/12`. In another run an old marker stayed beside its new output.

## Cause

[The shortcut](../a-sync-with-little-to-do.md) reads only the names that are known to have changed. Its sweep found the new name, and could not see the old one go. The next survey found that, but nothing told whether it went before the cut, so it was left alone. [MO10](MO10.md) had admitted this.

## Fix

The sweep keeps the names of each folder that it reads, and those tell. So does a folder's time that is no later than the cut. If neither does, the folder is read again, and after six readings it is listed whole.

By reading, the same gap could leave a database's old log alone while the database was saved. So whatever is left for the next sync now takes its database's other files along.

## Cost

Beside a job that removes files in ever new folders, `sync --delete` may list the whole folder.

## Tests

`a_name_that_no_reading_had_counts_as_gone_if_it_went_before_the_cut`, in `sync/src/local/still.rs`.
