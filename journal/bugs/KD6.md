# KD6: an interrupted `sync` had recorded saves that the floors lacked

**State:** fixed

## How it showed

After Ctrl-C, a sync with `--max-stale` could be shown Keel as it was before the first one's saves. It put the old version over the newer local file, or deleted that file.

## Cause

The record was written every second, and the floors only at the end. A sync that had waited for another also kept the floors from before its wait.

## Fix

The floors are written before each write of the record, and read again once the record is locked.

## Cost

One more small durable write each second of a sync. Not measured.

## Tests

`sync::a_sync_that_is_killed_has_recorded_no_save_that_the_floors_lack` in `cli/tests/cluster`. It replaces the script, which the fix of [KM1](KM1.md) had made pass. The second reading of the floors has no test.
Planted: `sync-records-ahead-of-the-floors`.
