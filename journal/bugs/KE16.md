# KE16: `sync` missed writes through `mmap`, and then destroyed them

**State:** fixed

## How it showed

A sync ran while a job had a file mapped. After the job's last write, every sync said that the two sides were the same, and a sync from Keel replaced the results.

## Cause

Linux moves a file's times only at the first write to a clean page. The record trusted those times, even before destroying a file.

## Fix

A file's dirty pages are written back after its stamp is taken and before it is read, so any later write moves the stamp. In a file system that lives in memory
that does not work, so there every file is read. A local file is always read before it is replaced or deleted.

## Cost

An `fdatasync` for each file that is read, and a read of each file that is replaced or deleted. A file that was joined from S3 parts is compared with its old version's
index, and is a conflict if that has expired. Not measured.

## Tests

`sync::a_write_through_a_mapping_is_saved_and_never_destroyed` in `cli/tests/cluster`, on a disk and in a tmpfs. Planted: `sync-stamps-dirty-pages`, `sync-trusts-a-stamp-in-memory`.

## Attacked

No way round it was found by reading. It was not attacked further than its tests and `sync_model` go.
