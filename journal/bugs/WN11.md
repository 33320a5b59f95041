# WN11: an S3 tool's sync skipped a file whose bytes were lost

**State:** fixed

## How it showed

A model, reading the manual for warnings that admit harm, found it. After a restore from backups, `rclone sync` succeeded, and the file could still not be read.

## Cause

A listing and a `HEAD` showed the version's ETag, time and labels, which matched the local file.

## Fix

The gateway asks for receipts, as `keel sync` does, for each version whose bytes were stored before its ring's last recovery. A lost one shows an ETag of zeros, no labels and the date 1970, so every tool sends it again. It stays listed, or a sync from Keel with `--delete` would delete the last copy.

## Cost

After a recovery, a writer's first listing through a gateway costs a round of receipts for each older file, 256 at once. It remembers 100,000 answers. A reader, `--max-stale` and a snapshot ask nothing. If the members cannot answer, the version is shown as it is, so that a full ring can still be listed. A tool that compares only sizes still skips it.

## Tests

`s3_shows_a_version_that_has_lost_its_bytes_as_unlike_any_copy`. Planted: `s3-lists-lost-bytes-as-whole`.
