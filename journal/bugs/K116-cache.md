# K116-cache: a test of the cache's memory raced with its writer

**State:** fixed, in the test

## How it showed

A model ran `the_cache_lists_no_more_chunks_than_its_memory_allows` 800 times, and 4 runs failed.

## Cause

A sync is answered before the cache takes in the chunks that came with it. So the test looked while chunks were still being evicted.

## Fix

It waits for a second sync. Its limits and its assertion are unchanged.

## Cost

None.

## Tests

That test.
