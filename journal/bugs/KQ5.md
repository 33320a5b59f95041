# KQ5: one passing read error dropped a good chunk

**State:** fixed

## How it showed

Seen in passing, when reads were made to fail.

## Cause

The store forgot a chunk after one failed read.

## Fix

It reads once more, past the page cache, and forgets the chunk only if that fails too.

## Cost

One more read for each damaged chunk. An error that lasts for both reads still drops the chunk, which is then fetched again.

## Tests

`a_read_error_that_passes_drops_no_chunk` in `store/src/chunks/kept/reclaim.rs`, and the planted bug `passing-read-error-drops-a-chunk`.
