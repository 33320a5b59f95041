# K73b: an index could stop flushing for good, and grow in memory

**State:** fixed

## How it showed

By reading the library, while [K73a](K73a.md) was fixed, and then in a test: an index whose worker was held up during 2,000 commits flushed nothing more in two minutes. We have not seen it on a server.

## Cause

Each commit to a full table in memory queues a request to seal it, in a queue of 1,000. The library's one worker seals the table, and then waits for room in that same queue to tell itself to flush.
If a writer has taken the last place, it waits for ever. Commits still succeed and reach the journal, so nothing is lost, but the table and the journal grow until a restart.

## Fix

The library is given a bound that is never reached, so it queues no such requests. The index seals its tables itself, as K73a describes.

## Cost

See K73a. An index that an earlier build made keeps the library's bound, so the race remains possible there, and could also block the writer that seals a table. With both bounds set, three runs of the test did not meet it.

## Tests

`an_index_goes_on_flushing_after_many_writes_beside_a_busy_worker` in `store/src/index.rs`. Planted: `index-floods-its-worker`.
