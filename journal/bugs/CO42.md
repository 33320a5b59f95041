# CO42: `ok-to-stop` counted a member whose every second sync was slow

**State:** fixed

## How it showed

A model found it, trying to break [FS13](FS13.md)'s fix. Another member was then stopped, and requests failed.

## Cause

One quick sync ended the count of slow ones.

## Fix

A quick sync takes only half a second off the count. A content disk's syncs are [still not counted](CO42a.md).

## Cost

A disk that has recovered counts again after up to seven syncs, and not after one.

## Tests

`a_disk_counts_as_stalled_while_the_logs_syncs_are_often_slow` in `store/src/shared.rs`.
