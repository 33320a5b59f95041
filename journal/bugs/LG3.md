# LG3: another site's `touch` sent a holder's writes to a conflict's copy

**State:** fixed. A model found it.

## Cause

`touch` and `chmod` save a version, which the holder's next save took for a rival's. SQLite with `synchronous=OFF` lost its checkpoint so.

## Fix

[A save that changes no byte is no rival](../leases.md#three-rules-after-a-second-try-at-breaking-them) of a change under the file's lock. At first that held for any write, which narrowed P103. So in `touch log; flock lock ...`, where the lock is another file's, the touch is a conflict, as in 0.3.0. A file that is locked keeps its inode through it.

Two different new modes are still a conflict. For a kill, see [MO5](MO5.md).

## Tests

`a_save_that_changes_no_byte_sends_no_holders_write_to_a_conflicts_copy` and the three after it, and `a_lock_file_that_another_site_has_made_anew_is_not_taken_for_a_touched_one`.
