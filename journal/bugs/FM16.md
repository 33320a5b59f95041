# FM16: a resumed move took a locked file along

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

A mount was killed during `mv draft final`. Another site locked a file that had not moved. The next mount moved it, and could lock it too.

## Cause

[FE2](FE2.md)'s fix resumed a move with no lease, and looked for no lock.

## Fix

It takes both names' leases, and waits for locks, as the first attempt did. While a file is locked the move stays pending, and `fsync` gives `EBUSY`. The journal names the mount that began it, so that one at another local folder can end those leases and need not wait a minute.

A new file that was saved under the old name during the break now gets the notice that the manual promises.

## Cost

A resumed move takes four more updates. A mount that starts while such a lock is held takes 5 s longer.

## Tests

`a_move_that_is_taken_up_after_a_kill_waits_for_a_lock` in `mount/src/tests/locks.rs`, with a planted bug.
