# FG9: with versioning suspended, a read at a time gave replaced bytes

**State:** fixed

## How it showed

A model found it, trying to break [CL10](CL10.md)'s fix. `rclone --s3-version-at` gave the version before the right one.

## Cause

That fix showed the versions from before versioning, and not those that were replaced while it was suspended. Tools fill such a hole with the version below.

## Fix

Every kept version that S3's own rules would hide counts as history.

## Cost

None.

## Tests

`s3::history::suspending_versioning_leaves_no_hole_in_the_history` in `cli/tests/cluster`. Planted: `s3-history-has-a-hole`.
