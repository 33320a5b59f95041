# FM7: two processes in one mount waited for each other for good

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

Two `lockf` calls in opposite orders hung, where Linux gives `EDEADLK`.

## Cause

The fix of MT14 replaced the kernel's table of locks, and looked for no cycle.

## Fix

Before each wait, the mount follows the holders in the way and what they wait for. If that leads back to the caller, it fails with `EDEADLK`. A cycle through two mounts is not found. FUSE does not tell a process's locks from an open file's, so those are checked too.

## Cost

A walk of the waiters before each wait.

## Tests

`of_two_processes_that_wait_for_each_other_one_is_told` in `mount/src/tests/locks.rs`, with a planted bug.
