# KM2a: `sync` misses a writer that it cannot see

**State:** fixed. A kept file is now removed only by its user, and one that cannot be kept is a conflict. See [Never a last copy](../never-a-last-copy.md). The rest of this page is the earlier, partial fix.

## How it showed

By reading, in the fix of [KM2](KM2.md).

## Cause

Only a file's owner gets a lease, and NFS may refuse one for other reasons. `/proc` shows neither other users' descriptors nor other machines', nor a mapping whose descriptor is closed.
Nothing shows a program that stalls inside `open`, after it has found the file, for the whole of the swap.

## Fix

Linux tells a process nothing more, and treating every such file as open would stop all syncs on NFS. But the file need not be destroyed. If it gets no lease, or is on a cluster's file system, `sync` moves it to
`.keel-kept-UID` in the top folder (`folder/kept.rs`), under a name that has a digest of its size and time. The program's later writes go there. Each sync then reports a kept file that has changed, with exit code 4, and never removes it.

**Open:** a file that nobody has written to is removed after a week, or once there is both an earlier and a later one of its name. A write after that is lost. Nothing shows when the last writer has gone, so only keeping every
file for ever would close this, and that fills the disk. A file that cannot be moved to the top, as from another mount, is unlinked as before. An NFS 3 server's own disk grants a lease while a client has the file open.

## Cost

On such file systems a replaced or deleted file frees no space for a week, so a folder can take three times its size. Other tools, such as `aws s3 sync`, upload the hidden folder, and `keel` then fails to download those names. It was tried by hand with a file that got no lease, and on no real NFS.

## Tests

Those in `folder/kept.rs`, and `sync::a_kept_file_that_was_written_to_is_reported_and_neither_uploaded_nor_deleted` in `cli/tests/cluster`. Planted: `sync-unlinks-a-file-that-may-be-open`.
`what_an_unseen_program_writes_after_over_a_week_is_kept` there, and `a_writer_whose_descriptor_cannot_be_seen_is_found_without_a_lease` in `folder/writers.rs`, are expected to fail.
