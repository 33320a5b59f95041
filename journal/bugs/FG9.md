# FG9: with versioning suspended, a read at a time gave replaced bytes

**State:** fixed

## How it showed

A model found it, trying to break [CL10](CL10.md)'s fix. `rclone --s3-version-at` gave the version before the right one.

## Cause

That fix showed the versions from before versioning, and not those that were replaced while it was suspended. Tools fill such a hole with the version below.

## Fix

That fix was taken back. The file is left out again, which is CL10.

## Cost

None.

## Tests

S3's own tests of versioning demand that a replaced `null` version is hidden.
