# M2: `sync` lost what a program wrote to a file that it had open

**State:** narrowed

## How it showed

A program had a file open. `sync` from Keel replaced or deleted the file, and the later writes were in no file. Where a rename takes no flags, as on NFS, an edit just after the check was lost too.

## Cause

Nothing asked whether the file was open, and without `RENAME_EXCHANGE` there was no second check.

## Fix

`folder/writers.rs` tries to take a read lease, which Linux refuses while anyone has the file open or mapped to write. Where there are no leases it searches `/proc`. That is done before the file is moved aside, and again after, and a writer is a conflict.
Without an exchange, the old file is moved aside and checked, and the new one takes the name by a hard link, which replaces nothing. What stays hidden is [M2a](M2a.md).

## Cost

A file that is open is not updated. Without leases, each replaced or deleted file costs two searches of `/proc`. Without an exchange, the name is absent for an instant. One more `unsafe` call. No real NFS was tried.

## Tests

`sync::a_file_that_a_program_has_open_to_write_is_neither_replaced_nor_deleted` and `sync_model::no_series_of_edits_and_syncs_loses_an_edit_with_open_files_and_reused_names` in `cli/tests/cluster`, and those in `folder/expect.rs`.
Planted: `sync-unlinks-an-open-file`, `sync-renames-blindly-on-nfs`.
