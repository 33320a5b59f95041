# PB2: an S3 delete of one file removed the folder that a mount had made

**State:** fixed

## How it showed

A model, testing the mount beside the gateway, deleted a folder's only file through S3. The next write there failed with `ENOENT`.

## Cause

That of [GW6](GW6.md).

## Fix

That of GW6: a mount labels each marker that it saves, so that marker stays.

## Cost

As for GW6.

## Tests

That of GW6, which has a marker with a label.
