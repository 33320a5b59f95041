# K73a: an index kept its first size when `memory_bytes` was lowered

**State:** fixed

## How it showed

In a run for [K73](K73.md), primaries were restarted with an eighth of their memory. The index's table in memory still grew to about 40 MiB, though its bound should have been 3.

## Cause

The library stores that bound when the index is made, and ignores the one that it is given later. The bound is a little over 2% of the `memory_bytes` of the first start, and the table takes about twice that.
So a secondary whose limit is lowered by much could pass it, which breaks promise P41. It would take long, since a secondary writes little to its index, and we have not seen it on one.

## Fix

The index keeps the bound itself. After each commit, `flush_if_full` hands a full table to the library's worker, unless the last one is still waiting. So, as before, the table can pass its bound while the worker is busy.
A new index gives the library a bound that is never reached, because of [K73b](K73b.md).

## Cost

It uses calls that the library hides from its documents, so an upgrade of the library may need work here. The writer that fills a table now seals it, and may delete the library's obsolete files as it does. That was not timed.
An earlier build that opens a new index would never flush it. An index that an earlier build made keeps its old bound too, and the lower of the two applies.

## Tests

`an_index_keeps_within_a_memory_that_has_been_lowered` in `store/src/index.rs`. Planted: `index-ignores-a-lowered-memory`. The run with real primaries was not repeated.
