# KF10: a change of metadata brought old bytes back over a confirmed save

**State:** fixed

## How it showed

A copy of an object onto itself undid a save that raced with it, in 61 of 100 tries. With `--max-stale`, it undid saves that had ended before it began.

## Cause

The gateway read the source with the recency of its reads, and saved those bytes with no condition.

## Fix

The source of every copy is read fresh. If it is the destination's file, the save is on condition that the file's latest version is still the one that was
read. After a conflict the gateway reads again, and judges the conditions again.

## Cost

A copy through a gateway with `--max-stale` takes a round trip to the ring more. A copy onto itself that loses 16 races in a row gets `ConditionalRequestConflict`. Not measured.

## Tests

`s3::a_change_of_metadata_undoes_no_save_that_races_with_it` and `s3::a_copy_reads_its_source_fresh_even_if_reads_may_be_stale` in `cli/tests/cluster`.
Planted: `s3-relabels-unconditionally`, `s3-copies-a-stale-source`.

## Attacked

The same harm came back through a copy in parts, which the tools use for any large object: [KF10a](KF10a.md).
