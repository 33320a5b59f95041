# K57: damage to huge files is found late

**State:** open

## How it showed

The documents admitted it. In the test, one file has nearly all the bytes, and gets few of the challenges.

## Cause

A challenge picks a version, whatever its size, since the map has no sums of sizes. The scrub takes a node of the map from memory if it is there.

## Fix

None yet. Each member's own scrub does read every chunk.

## Cost

None.

## Tests

`a_large_file_is_challenged_more_often_than_a_small_one` in `sim/tests/lost_data.rs`, which is expected to fail. The scrub of the map has no test.
