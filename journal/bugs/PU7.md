# PU7: a lock on a shared log fails for good once another mount has written it

**State:** fixed. A model found it.

Another's save makes a new inode, and the mount refuses a lock on the old one with `ESTALE`. Programs do not open the file again, so one that had a log open lost all ten of its lines. A separate, empty lock file works.

A lock now gives the open inode the latest version: see [leases](../leases.md#a-lock-brings-its-file-up-to-date).

Tests: `a_lock_brings_its_file_up_to_date_and_leaves_no_copy`, and `a_lock_is_no_file_and_brings_an_open_file_up_to_date_and_keeps_every_move_out`.
