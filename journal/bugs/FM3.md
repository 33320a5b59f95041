# FM3: what was written under a lock went to a conflict copy

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

Two sites each opened a new log, locked it and appended a line. The log had one line.

## Cause

The lock was given on a new file that another site had saved first, or on an older version with the same bytes. Each save of either had to conflict.

## Fix

A new file is saved before its lease is used. Only checking that Keel had none was tried first: the waiting site's empty file could still be saved during the lock. An empty file's creation that loses is dropped. If Keel has the same bytes, a file that is open for writing takes over that version and the name. Otherwise the lock fails with `ESTALE`.

## Cost

A new file's first lock takes one more update, and ends the holds of the folders above it.

## Tests

`what_is_written_under_a_lock_has_the_files_name` in `mount/src/tests/locks.rs`, with a planted bug.
