# XC1: a sync during one long write saved half of it, for good

**State:** fixed

## How it showed

A model, testing sync beside other programs, found it. One `pwrite` of 64 MiB took seconds. A sync saved a mix of old and new bytes, and every later sync said "nothing to do".

## Cause

Linux moves a file's times when a write begins, and not when it ends. A stamp of over 3 s was trusted.

## Fix

Before a file is read, for a save or a comparison, `may_change_unseen` in `sync/src/local/writers.rs` asks for a lease. If that is refused, it waits for the inode's lock with `lseek(SEEK_DATA)`, which a buffered write holds to its end.
If the refusal shows a writer, or the file is in memory, its stamp is not recorded, and a save reads it twice. That holds for `cp`, `sync`, `publish` and a watch, and ends CM10 and XC13's case too.

Only a file's owner gets a lease, and NFS may give none. Recording no stamp there would read a whole shared folder in each scan, so the wait for the lock stands in.
It does not cover another user's direct write that lasts for over 2 s, which holds that lock shared.

## Cost

One more `open` and two `fcntl` for each file that is read. A file that stays open is read in each sync. A stamp that an earlier release recorded wrongly stays until `sync --checksum`.

## Tests

`folders::mounts::a_file_is_not_saved_in_the_middle_of_one_write` and `a_stamp_is_not_trusted_if_a_program_had_the_file_open`. Planted: `a-save-does-not-wait-for-a-write` and `sync-stamps-a-file-that-is-open`.
