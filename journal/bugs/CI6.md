# CI6: a mount's `fsync` of a folder misses a recovery's loss if the servers are slow

**State:** open

## How it showed

`syncing_and_unmounting_fail_while_a_dropped_save_is_not_accepted` failed once, in a check that shared 32 cores with a load average of about 650. `sync` succeeded a second after a recovery had dropped the mount's save. Servers that answer 4 s late show the same.

## Cause

[CL43](CL43.md)'s fix asks the ring for 3 s (`ASK_FOR_LOSSES`), and takes no answer for no loss. 0.3.0 does so too. The save had been certified, and the next call that gets an answer tells of the loss.

## Fix

None was built. To fail would make every `sync` of a saved folder fail in an outage. To wait for the mount's whole timeout only moves the limit, and holds up each such call that long.

## Tests

`audit/bugs/CI6.py`, which is expected to fail.
