# LG2: a lock passed on while its holder's files waited behind a refused one

**State:** fixed. A model found it.

## Cause

After a refusal, a lease was kept only for the locked file itself. With a separate lock file, two sites drew one number.

## Fix

A file's lease stays until each closed file is saved or skipped. While a refused file stops the line, the mount takes no new lease, and such a lock fails with `ENOLCK`.

The cost is that one refused file keeps other sites from the locks that its mount had then, and stops its own mount's readers of a database in WAL mode. Giving new locks all the same was weighed: the other sites would wait, and the one user who can mend it would see nothing.

## Tests

`a_lock_does_not_pass_on_while_its_holders_files_wait_behind_a_refused_one`.
