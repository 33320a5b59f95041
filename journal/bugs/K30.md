# K30: no quota counts names or metadata

**State:** fixed

## How it showed

The documents admitted it. In the test, a megabyte of names of empty files fits in a quota of 100 bytes.

## Cause

A quota counts the bytes in files. Empty files, delete markers, names, metadata, S3 tokens and new projects count for nothing.

## The first attempt

Unsaved uploads are bounded ([KM7](KM7.md)). Saves without content now stop at the last quarter of a disk's reserve, so they no longer stop the servers, and deletes go on ([KC2a](KC2a.md)). Delete markers and moves do not stop there.

The quota itself is unchanged. Users are told that it counts each version's size, so a charge for each name would refuse files that fit today. It would not stop this writer either, who may make a project without a quota.
That needs a limit for each user, which is a new feature.

## Fix

Rule W19: see [What a quota counts](../what-a-quota-counts.md). A user may still make a project that has no quota.

## Tests

`a_quota_limits_the_room_that_empty_files_take`, unchanged, and the `w19_` tests in `execution/tests/execution/counting.rs` and `cli/tests/cluster/settings.rs`.
