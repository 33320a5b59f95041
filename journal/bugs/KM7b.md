# KM7b: the bound on uploads could end what stood for a receipt's lease

**State:** fixed

## How it showed

A member lost its index, and its project then reached its bound. The member collected chunks that it had held before, well within a receipt's lifetime. A save on such a receipt would have had one copy fewer until it was fetched again.

## Cause

A chunk whose lease is lost got an upload's lease in its place. Since [KM7](KM7.md) that lease can be ended early.

## Fix

Such a chunk gets a receipt's lease as well, which nothing shortens.

## Cost

One more write to the index for each such chunk.

## Tests

`the_bound_on_uploads_ends_no_lease_that_may_be_a_receipts` in `sim/tests/seats/full_disks.rs`, and the planted bug `unsaved-uploads-end-a-lost-lease`.
