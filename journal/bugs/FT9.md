# FT9: shared locks on an empty file kept each other out

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

`flock -s a/lock flock -s -w 5 b/lock true` failed in two read-only mounts.

## Cause

A shared lock on an empty file took the file's one lease, so as to keep writers out. [FM25](FM25.md)'s fix brought that to read-only mounts.

## Fix

Each such mount saves a *share*: a lease under a name of its own, in a folder for that file's shares. It then looks for the file's lease, and whoever saves that looks for shares. So one of two rivals sees the other. If both do, the writer gives way.

A lapsed lease used to be overwritten by its next holder, and that told the first. Rivals have other names, so whoever passes a lapsed one removes it. A lease that a renewal has saved anew is checked again before a lock uses it.

Undoing FM25's fix was weighed, but a lock that keeps no writer out is worse. So was one lease that lists its holders: each reader's renewal would race with every other's.

A shared lock of `fcntl` still takes the lease itself while the empty file is open for writing. SQLite makes such a lock exclusive without ending it, and nothing detects a deadlock between mounts.

## Cost

A file's first exclusive lock takes two more listings at the user's site, and a file's rename one. Each mount that shares a file leaves a deleted name, and another after each boot. A reader that loses a close race waits up to 5 s, even with `LOCK_NB`. Readers that overlap can keep a writer waiting, as on Linux.

A share is a save, so it still fails at a full quota once the ring's free 64 KiB of names are used, and for a user who may only read ([FM8](FM8.md)).

## Tests

`mount/src/tests/shares.rs`, with five planted bugs, and `shared_locks_on_an_empty_file_let_each_other_in` in `cli/tests/cluster/mounted.rs`.
