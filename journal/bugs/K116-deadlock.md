# K116-deadlock: a store whose pack had failed could never be closed

**State:** fixed

## How it showed

`a_pack_that_fails_under_a_vote_is_reported_once_with_its_cause` hung in CI. A model ran it 600 times, 30 at once, and 35 runs hung.

## Cause

The log's thread asks a pack's thread for a sync by a job that holds a channel. If the pack's thread failed after that job was queued and before it took it, the closed queue kept the job, and so the channel stayed open. The log's thread waited on it for good, and `Store::drop` waited for that thread.
A thread that panicked did not close its queue at all.

## Fix

Each writing thread holds a `Serving`. However it ends, its queue closes and drops what is left.

## Cost

None.

## Tests

`a_writer_that_fails_leaves_nobody_waiting_for_a_job_that_it_never_took` forces that order. The test that hung is unchanged. The planted bug is `failed-writer-keeps-its-queued-jobs`.
