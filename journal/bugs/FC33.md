# FC33: a job replaced another's results from a folder that was bound within a bound one

**State:** fixed

## How it showed

A model found it, trying to break [FC28](FC28.md)'s fix. One job synced `v/out` with `v` bound. The next had another folder bound at `v/out`, and replaced the results with exit code 0.

## Cause

The record named `v`, and any folder on the way to a file passed for its mount, even if another was bound below that.

## Fix

Only the nearest bound folder, and those below it, count.

## Cost

A folder that is newly bound onto itself, within one that the record names, needs `--yes` once.

## Tests

`folders::mounts::a_folder_that_is_bound_within_the_last_jobs_replaces_nothing`. Planted: `a-folder-above-a-bound-one-vouches-for-it`.
