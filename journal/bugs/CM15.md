# CM15: in an outage, `cp -r` dropped sent saves with no word

**State:** fixed

## How it showed

A model, pausing servers under `cp -r`, found it. Over a hundred files were saved that no result and no error named.

## Cause

`run_jobs` dropped the jobs that were under way when it gave up.

## Fix

It begins no more, and awaits those. `sync`, `rm -r`, `restore -r` and `mv` use it too.

## Cost

In an outage a command ends up to one timeout later.

## Tests

`jobs::tests::each_job_that_has_begun_is_reported_in_an_outage`.
