# FE1: a lock dropped a new file's `chmod`

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

Two sites made one file. The later set its mode to 0600, locked it, wrote and synced. Every call succeeded, and the mode was 0644.

## Cause

An empty new file that lost to another's counted as only opened for its lock, whatever had been done to its mode.

## Fix

A node remembers that a program has set its mode. Unless the winner has that same mode, the loss is a conflict like any other, and the lock fails with `ESTALE`.

Failing for every `chmod` was weighed: some libraries set a lock file's mode each time that they open it.

## Cost

One read at the user's site when a lock file's save is overtaken.

## Tests

`no_lock_drops_a_mode_that_was_set` in `mount/src/tests/locks.rs`, with a planted bug.
