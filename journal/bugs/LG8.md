# LG8: SQLite gave "disk I/O error" in contended transactions

**State:** fixed. A model found it.

## Cause

SQLite takes a shared lock, and then an exclusive one. If another site had committed between the two, or just before, the second failed with `ESTALE`, since a lock's holder keeps its version. A tester saw 8 such errors in 272 transactions. Her run was not repeated: 391 on a healthy cluster gave none. So this cause was found by reading, and shown in the model.

## Fix

On SQLite's bytes that lock is now refused with `EAGAIN`. SQLite ends its shared lock and begins again, or says that the database is locked, as on a local disk.

## Tests

`sqlite_is_told_to_try_again_if_another_site_commits_between_its_two_locks`.
