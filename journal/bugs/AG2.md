# AG2: balancing split a small ring as too large

**State:** fixed

## How it showed

A model overwrote 8 MB four times, in a project that keeps no old versions. The ring split "because it held 23.0 MB".

## Cause

A member added each save to the size, and only an hourly count took dropped versions off.

## Fix

That of [AD2](AD2.md). The running tally is gone.

## Cost

As for AD2.

## Tests

`a_rings_size_leaves_out_dropped_versions_and_what_a_growing_files_versions_share` in `cli/tests/cluster/balancing.rs`. Planted: `a-rings-size-is-the-count-of-its-versions`.
