# XT5: SQLite workers left false conflicts' copies, if their parent had once opened the database

**State:** fixed. A model found it.

## How it showed

A program made a database in a mount, closed it, and started workers that took turns with another mount. Each turn left a whole `x.conflict-….db`, and `keel unmount` exited with 4. No row was lost. It broke P831.

## Cause

A lock's holder answers for what its children overwrite. `note_user` took for the holder any ancestor that had ever opened the locked name. So the parent's old read counted against a worker that had read the latest version under its own lock.

## Fix

The holder is the process that the kernel names in the lock's request. A lock of `flock` belongs to an open file, so the process that opened that holds it too: after `flock 9` the requester has ended, and the shell goes on. The record of who has ever opened a file is deleted.

## Cost

One read of `/proc` for each `flock`.

## Tests

`a_parent_that_once_read_a_file_does_not_hold_its_workers_lock`.
