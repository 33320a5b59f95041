# LG3: another site's `touch` sent a holder's writes to a conflict's copy

**State:** fixed. A model found it.

## Cause

`touch` and `chmod` save a version, which the holder's next save took for a rival's. SQLite with `synchronous=OFF` lost its checkpoint so.

## Fix

[A save that changes no byte is no rival](../leases.md#three-rules-after-a-second-try-at-breaking-them) of any write, or of a removal under a lock. A file that is locked or open for writing keeps its inode through it.

Two different new modes are still a conflict. For a kill, see [MO5](MO5.md).

## Tests

`a_save_that_changes_no_byte_sends_no_write_to_a_conflicts_copy` and the two after it, and `a_lock_file_that_another_site_has_made_anew_is_not_taken_for_a_touched_one`.
