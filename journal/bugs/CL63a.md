# CL63a: `rclone --s3-version-at` gave older bytes for a time that a recovery lost

**State:** fixed. It was what was left of [CL63](CL63.md).

## Cause

A listing of versions shows a gap where their numbers skip. It showed nothing of a period whose saves a recovery may have lost, so rclone took the version before it. `keel cat --at` refuses.

## Fix

A listing of Keel's history fails with 410 if one of its rings has noted such a period since the project was founded. The error names `keel s3 --at`, which knows the time, and so fails only for that period. Versions can still be read by their numbers.

The other design is [a patch](CL63a.patch), which was never compiled. It lists an unreadable version for each such period in each older file. It keeps rclone working for other times, but a file that was made and lost in the period has no name to list. So rclone would still leave that file out and succeed.

## Cost

The failure is for good, in every project that the ring had then. A bucket that follows S3's rules of versioning is not changed, as in CL63.

## Tests

`s3_lists_no_history_of_a_project_whose_saves_a_recovery_may_have_lost`.
