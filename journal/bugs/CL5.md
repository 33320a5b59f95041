# CL5: any later version hid a dropped save from `sync`

**State:** fixed

## How it showed

A model found it, testing the clients. A recovery dropped new work in two files. A colleague moved one of the old files, and made the other executable. A sync from Keel then deleted the first, and put the old bytes back in the second.

## Cause

The judge compared numbers, and every number of a later era is higher.

## Fix

`Judge::goes_on_from` decides, for a copy, a delete and an earlier state. If the eras differ, it searches the history for a version of the recorded era that is no lower than the recorded one. Comparing counts would not do, since two later saves pass the dropped one's count.

If every such version has expired, nothing shows whether the save was kept. The file is then left alone, since it may be the only copy. `--force` overrides that.

## Cost

One read of the history for each file that has changed in Keel since a recovery, at its first sync. In a project that keeps no history, each such file is a conflict, even if nothing was lost.

## Tests

`neither_equal_bytes_nor_a_later_version_hide_a_dropped_save` in `cli/tests/cluster/sync/last_copy.rs`. Planted: `later-era-hides-a-dropped-save`.
