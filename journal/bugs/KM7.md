# KM7: saves that a quota refused filled the disks

**State:** narrowed

## How it showed

Under a quota of 1 MB, two refused copies of 50 MB left 97 MiB on each primary for 48 hours.

## Cause

The quota was checked only by the save, after the upload.

## Fix

The client reads the ledger before it sends a file of several chunks, and refuses one that cannot fit, once a fresh read agrees. A stream is refused when it outgrows the whole quota.

Members do not rely on that (rule X4, `chunks/src/unsaved.rs`). Each counts a project's chunks that have an upload's lease, and declines more beyond the quota, an eighth and 16 MiB.
The bound is the whole quota and not the room left, since an upload does not say which file it replaces. At the bound, abandoned uploads lose their leases, or one accident would keep out all saves for two days.

No quota counts names, metadata or empty files. That stays open as K30.

## Cost

One more read before each upload of several chunks, and a ledger's lookup for each chunk. Uploads that together exceed the bound fail, even if each would have been allowed, and the project's uploads are then declined for two minutes and a scan.
Chunks whose leases were ended stay until the next pass, which in a large ring takes minutes. A project without a quota has no bound. All of a project's writers share the bound ([KM7d](KM7d.md)).

## Tests

`a_file_that_is_larger_than_the_quota_is_refused_before_it_is_sent` in `cli/tests/cluster/large_files.rs`. In `sim/tests/seats/full_disks.rs`: `unsaved_uploads_are_bounded_by_the_quota_and_then_make_way` and `saved_uploads_do_not_count_as_unsaved`. The planted bugs begin with `unsaved-`.
