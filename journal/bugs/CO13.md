# CO13: a passing read error dropped sound chunks for good

**State:** fixed

## How it showed

A model, testing the core, had reads of the packs fail for a while on every primary.

## Cause

Two failed reads removed a chunk from the index.

## Fix

That of [CO6](CO6.md): such a chunk is only marked, in memory. Nor does a copy for `set-aside` take it for absent: that stops the server.

## Cost

As there.

## Tests

`a_chunk_that_could_not_be_read_is_kept_again_once_it_can` and `content_that_cannot_be_read_now_is_not_left_out`, in the store.
