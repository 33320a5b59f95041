# US3: `--every` no longer limited a watch's versions

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

With `--every 10m`, a preview that was written with each frame got 19 versions in 25 s, and filled the quota.

## Cause

A closed file goes with any later change, so that it is never behind a marker. That is meant. But no option brought the limit back, and the changelog did not tell of it.

## Fix

With `--keep-going` ([US2](US2.md)), no file is saved more often than `--every` says. The changelog has that step.

## Cost

The order and the limit cannot both hold for one file. For both, exclude the file, and give it a second watch.

## Tests

`a_watch_that_keeps_going_holds_nothing_back_and_saves_no_file_more_often_than_asked`, in `cli/tests/cluster/sync/watching.rs`.
