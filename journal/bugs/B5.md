# B5: one proposal stopped a ring for good, because nobody could send its block

**State:** fixed

## How it showed

A lying leader had one block of 216 kB prepared, and fell silent. The member that had to fetch it never got it: each answer had 1 GB, and the network dropped it.
There was no quorum again, even after a recovery.

## Cause

The block's saves were refused, so nobody checked their content. Each claimed one byte, and named a stored chunk of 1 MiB. A batch's limit counts the claims,
but a holder attached whatever it had under each hash. The simulator carried messages of any size, so no storm could find this.

## Fix

A holder reads a chunk only if its size is the one claimed (`read_inline` in `consensus/src/replica/serve_blocks.rs`), both to answer and to prefetch. So the limits that count
claims now bound what is read and sent. The simulator drops a message that is larger than a frame, and panics if an honest server sent it.

## Cost

One more look at the index for each fetched save. Not measured. No format changes.

## Tests

`a_block_can_be_fetched_whatever_chunks_its_refused_saves_name` in `sim/tests/seats/fetches.rs`. Planted bug: `h4-fetch-attaches-any-chunk-that-is-named`. The storms have the attack as `FalseSizes`.
