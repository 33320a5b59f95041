# MT14: a `SELECT` through a second mount undid SQLite's commits

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

One site wrote 24 databases for a minute, and another only read them. About 30 of 1,200 committed rows were gone, some with no error.

## Cause

Locks were left to each machine's kernel. The reader saw the writer's journal and no lock, so it took the writer for dead, and rolled the database back.

## Fix

The mount keeps locks itself (`volume/locks.rs`), and an exclusive one needs a *lease* on the file's name (`volume/leases.rs`). A lease is an empty file in `.keel-locks`, saved on the condition of its version, so no server changed.

- A lease is given up only after the file, every closed file and every removal is saved. Its next holder begins with a round. No lock is given on bytes that were replaced.
- It is kept until the file's last lock ends, even a shared one. In WAL mode, such a lock is all that shows a log to be in use.
- A shared lock, and `F_GETLK`, only read the lease.
- Before an exclusive lock ends, the removal of the file's journal is saved. Otherwise a kill just after a commit would leave a journal for another site to roll back.
- A lease lapses after 60 s by the ring's clock. Its holder is named for the machine's boot, the journals' folder and the mount's folder, so that a killed mount's next run does not wait.

Weighed and not built:

| option | against it |
|---|---|
| refuse all locks | SQLite and HDF5 stop working in one mount. |
| a lease for every lock | HDF5 takes a shared lock at each open. Two sites could not read one data set, and a loader would make two updates for each file. |
| a label on the locked file | Each lock would be a version that counts in full against the quota, and a new inode at every other site. |
| a lease beside the file | It would move with folders, keep them from being removed, and be in every copy of one. |
| leases in the ring's own state | It is cleaner, since no tool would see them. It needs new messages and rules, and would not work until a cluster is upgraded. |

What it does not do:

- A shared lock on a file with bytes does not keep another site's writer out. Its holder keeps its version, and cannot make its lock exclusive afterwards.
- Linux does not pass a folder's lock to a FUSE mount.
- A holder that is cut off for a minute is not stopped. Its saves still name their versions, so they conflict and are kept.

## Cost

A file's first exclusive lock takes an update and a round, and its end another update. A run of locks less than 100 ms apart pays once. Each locked path leaves a deleted name. A shared lock takes a read at the user's site, and every `close` one more call from the kernel.

Locks now fail in an outage, and exclusive ones also at a full quota and in a read-only mount. A connection that stays open while another site commits gets an error, where it used to read old rows. Deadlocks of `fcntl` are no longer detected.

## Tests

`mount/src/tests/locks.rs`, and `sqlite_at_another_site_leaves_a_running_transaction_alone` and `a_lock_is_waited_for_at_any_site_and_a_signal_ends_the_wait` in `cli/tests/cluster/mounted.rs`. Planted bugs: `mount-locks-only-its-own-machine`, `mount-gives-up-a-lease-before-it-has-saved` and `mount-locks-bytes-that-were-replaced`.
