# KM2: `sync` lost what a program wrote to a file that it had open

**State:** narrowed

## How it showed

A program had a file open. `sync` from Keel replaced or deleted the file, and the later writes were in no file. Where a rename takes no flags, as on NFS, an edit just after the check was lost too.

## Cause

Nothing asked whether the file was open, and without `RENAME_EXCHANGE` there was no second check.

## Fix

`folder/writers.rs` tries to take a read lease, which Linux refuses while anyone has the file open or mapped to write. Where there are no leases it searches `/proc`. That is done before the file is moved aside, and again after, and a writer is a conflict.
Without an exchange, the old file is moved aside and checked, and the new one takes the name by a hard link, which replaces nothing. What stays hidden is [KM2a](KM2a.md).

## Cost

A file that is open is not updated. Without leases, each replaced or deleted file costs two searches of `/proc`. Without an exchange, the name is absent for an instant. One more `unsafe` call. No real NFS was tried.

## Tests

`sync::a_file_that_a_program_has_open_to_write_is_neither_replaced_nor_deleted` and `sync_model::no_series_of_edits_and_syncs_loses_an_edit_with_open_files_and_reused_names` in `cli/tests/cluster`, and those in `folder/expect.rs`.
Planted: `sync-unlinks-an-open-file`, `sync-renames-blindly-on-nfs`.

## Attacked

A program that began a burst of appends just after the first check lost some of them. Its first append made `sync` undo the exchange, its next ones went to the new file meanwhile, and that file was unlinked.
With bursts aimed at that instant, 1,071 of 3,000 lost a write, and none after the fix.

The lease is now held from the first check until the change ends, so the first writer waits. A new file that was changed all the same is kept under its hidden name, which the conflict gives.
If `sync` is stopped just then, the writer waits for up to 45 s, and one that asked not to block is refused.

The tests are `a_writer_waits_from_the_first_check_to_the_end_of_the_change`, which also shows that the lease's signal is harmless, and `a_write_to_a_new_file_that_is_taken_back_is_noticed`, in `folder/expect.rs`.
Planted: `sync-lets-a-writer-in-while-it-swaps`, `sync-drops-a-new-file-that-was-written-to`.
