# XC10: `sync --delete` took another XFS disk for the same one

**State:** fixed

## How it showed

A model, testing sync on many file systems, found it. The first disk's files were deleted from Keel.

## Cause

XFS makes its `f_fsid` from the device's number.

## Fix

An XFS disk is known by its UUID, which Linux gives to any user from 6.9 on. A record of an earlier release still matches, and the next sync renews it.

## Cost

None.

## Tests

`folders::mounts::another_xfs_disk_on_the_same_device_deletes_nothing`. Planted: `xfs-is-known-by-its-device`.
