# K73a: an index keeps its first size when `memory_bytes` is lowered

**State:** open

## How it showed

In a run for [K73](K73.md), primaries were restarted with an eighth of their memory. The index's table in memory still grew to about 40 MiB, though its bound should have been 3.

## Cause

The library stores that bound when the index is made, and ignores the one that it is given later. The bound is a little over 2% of the `memory_bytes` of the first start, and the table takes about twice that.
So a secondary whose limit is lowered by much can pass it, which breaks promise P41. It would take long, since a secondary writes little to its index, and we have not seen it on one.

## Fix

None. The library has no documented way to change the bound. We could have the table written out ourselves, through calls that it hides and keeps for its own tests. That would add a path to every write of the index, to save some tens of MiB
after a rare change, and was not tried. Emptying a secondary's data folder makes a new index.

## Cost

None.

## Tests

`an_index_keeps_within_a_memory_that_has_been_lowered` in `store/src/index.rs` is expected to fail. An index that is small from the start holds 0.4 MiB at its end, and the lowered one holds all 16.
