# GW3: `rclone copy --s3-version-at` delivered bytes that were saved after that time

**State:** fixed

## How it showed

A model, testing the gateway, saved a file while rclone fetched its folder as it had been. rclone wrote the new bytes, and exited with 0. After a save between two pages of `ListObjectVersions`, one version was listed twice.

## Cause

In a project that shows Keel's history, a version was listed as `null` while it was current, and by its number later. So the id that rclone had noted came to mean the new version.

## Fix

Such a project lists every version by its number. A delete of the current version's number deletes the object, on condition that it is still the latest. `null` still names the current version for a caller who sends it.

## Cost

A program that looked for the id `null` in such a listing must look at `IsLatest`.

## Tests

`s3::history::a_listed_id_stays_with_its_version` in `cli/tests/cluster`. Planted: `s3-lists-the-current-version-as-null`.

## What else was weighed

Where versioning is off or suspended in a bucket of S3's own, `null` passes from one version to the next. S3's rules demand that, so it stays.
