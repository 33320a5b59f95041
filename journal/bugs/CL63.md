# CL63: `rclone --s3-version-at` gave older bytes for the time of an erased version

**State:** fixed

## How it showed

A model found it, trying to break [FT8](FT8.md)'s fix. A file had three versions, and its owner erased the second. For the time of that one, rclone gave the first. `keel cat --at` refuses.

## Cause

rclone does not ask the gateway about a time. It lists the versions, and takes each to have been current until the next.

## Fix

A listing of Keel's history has one version in each gap, whose read is 410. It is dated 1 ms after the version below it, or 1970 if there is none, since that is when rule N5 stops answering.
Its id is the lowest of the gap, so a page may end at it. The versions that only a snapshot keeps are now all listed there, as `keel cat --at` reads them.

We had thought that a listing cannot say that a period is unknown. These were weighed then, and each leaves the tool wrong or useless:

- **Leaving out the versions below the gap** makes it omit the file for all earlier times.
- **A made-up delete marker** makes it omit the file for that period.
- **Failing the listing** stops every tool in that folder for as long as the older version is kept.

## Cost, and what is left

A tool that copies every version fails on those entries. A bucket that S3 made, or whose versioning is set, follows S3's rules, by which an erased version leaves no trace: tools delete versions until none is listed.
By Amazon's documentation, its S3 gives the same answer once a version has been deleted or has expired. Nor does a listing show wrong clocks. For the times that a recovery lost, see [CL63a](CL63a.md).

## Tests

`test_rclone_at_a_time_agrees_with_keel_or_fails_as_it_does`, and `s3::history::keels_history_has_one_unreadable_version_in_each_gap`.
