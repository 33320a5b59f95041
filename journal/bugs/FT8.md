# FT8: a read at a time through S3 gave a snapshot's older bytes

**State:** fixed

## How it showed

A model found it, trying to break [CO33](CO33.md)'s fix. The right version had expired, and `rclone --s3-version-at` gave an older one that a snapshot kept.

## Cause

That fix lists the versions that only a snapshot keeps. A tool takes each listed version to have been current until the next that is listed.

## Fix

A listing has such a version only if it has the one with the very next number. That is one rule, with versioning and without. A read by id still finds every kept version. So did a rollback, which was [CL62](CL62.md).

## Cost

The ring does not record whether a missing version expired or was erased. So a snapshot's version is also unlisted below one that was erased.

## Tests

`s3::history::the_history_has_no_snapshots_version_below_one_that_has_expired` in `cli/tests/cluster`. Planted: `s3-lists-a-pinned-version-across-a-gap`.

`kept_model.rs` had demanded that S3 lists every kept version, which is this bug. It now demands that of `keel log`, and demands exactly the new rule of S3.

## What else was weighed

The first fix left all such versions out, but only without versioning. To do so everywhere would bring SN3a back whole.
