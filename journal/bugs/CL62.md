# CL62: `rclone purge` succeeded, and left an object live with a snapshot's old bytes

**State:** fixed

## How it showed

A model found it, trying to break [FT8](FT8.md)'s fix, which caused it. The tool deleted each listed version, and an unlisted one became current. `cleanup-hidden` undeleted a file in the same way.

## Cause

The listing left out a snapshot's version below a gap. The rollback did not.

## Fix

The rollback goes through the same listing. If that has no older version, the key is absent.

That alone brought back a case of [CO33](CO33.md), whose test failed in the whole check: a version that had been restored was taken to lie below a gap. So the listing now lets a restoration stand for its version, if a snapshot keeps that too.

## Cost

S3 cannot make such a version current by deleting those above it. It can still read or copy it by its id. That also goes for a version that was restored, deleted again and has expired, unless a snapshot was taken in between.

## Tests

`s3::history::deleting_a_version_makes_none_current_that_the_listing_had_left_out`. Planted: `s3-rolls-back-to-an-unlisted-version` and `s3-takes-a-restoration-for-a-gap`. `kept_model.rs` had demanded the old rollback, and now demands this one.
