# K30: no quota counts names or metadata

**State:** narrowed

## How it showed

The documents admitted it. In the test, a megabyte of names of empty files fits in a quota of 100 bytes.

## Cause

A quota counts the bytes in files. Empty files, delete markers, names, metadata, S3 tokens and new projects count for nothing.

## Fix

Unsaved uploads are bounded ([M7](M7.md)). Saves without content now stop at the last quarter of a disk's reserve, so they no longer stop the servers, and deletes go on ([C2a](C2a.md)). Delete markers and moves do not stop there.

The quota itself is unchanged. Users are told that it counts each version's size, so a charge for each name would refuse files that fit today. It would not stop this writer either, who may make a project without a quota.
That needs a limit for each user, which is a new feature.

## Cost

One writer can still fill the disks until nobody can save. No saved version is at risk.

## Tests

`a_quota_limits_the_room_that_empty_files_take` in `execution/tests/execution`, which is expected to fail. `saves_without_content_do_not_take_the_last_of_the_disks` in `sim/tests/seats/full_disks.rs`.
