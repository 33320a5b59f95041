# XC1a: a sync during another user's direct write saved half of it, for good

**State:** fixed

## How it showed

A model, trying to break the fix of [XC1](XC1.md), found it. A sync ran during one long `O_DIRECT` write to a file that it did not own. Every later sync said "nothing to do".

## Cause

Only a file's owner gets a lease. Without one, the sync waited for the inode's lock and then trusted the stamp. A direct write holds that lock shared, and an asynchronous one not at all.

## Fix

`may_change_unseen` has three answers, as the check before a delete has: a writer, none, or unknown. If it is unknown, a stamp is recorded only once the file's change time is an hour old, and until then a save reads the file twice.
That covers NFS and clusters' file systems too, where the writer may be on another machine.

Two other ways were weighed, and not built:

- To record no stamp without a lease is a proof, and an hour is not: one `write` call that stalls for longer still gets through. But each sync and each scan would read all of a shared folder, and a watch saves nothing during a scan.
- A reader can take the lock exclusively, with a `removexattr` that fails. That wait cannot be killed, stops the file's other readers, misses an asynchronous write, and does not work in a read-only mount.

## Cost

For an hour after its last change, such a file is hashed twice by a save, and once by each sync.

## Tests

`folders::mounts::a_stamp_is_not_trusted_during_a_direct_write_of_any_user`. Planted: `sync-stamps-anothers-recent-file` and `sync-stamps-a-file-that-is-open`.
