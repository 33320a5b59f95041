# FT8: a read at a time through S3 gave a snapshot's older bytes

**State:** narrowed

A model found it, trying to break [CO33](CO33.md)'s fix. That fix lists the versions that only a snapshot keeps. If a later one has expired, `rclone --s3-version-at` takes the snapshot's in its place.

The history of a project without versioning leaves those out again. `the_history_has_no_snapshots_version_below_one_that_has_expired`, in `cli/tests/cluster/s3/history.rs`, shows that.

A bucket with versioning still lists them, so that deleting the version above brings one back. It should do so only if nothing has expired between the two, which the ring does not record.
