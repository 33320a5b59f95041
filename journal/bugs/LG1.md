# LG1: a passed holder took the file by writing to its name

**State:** fixed. A model found it.

## Cause

The next holder's save makes a new inode, and only the locked inode's edits rested on the lease. So `>>`, `>` and `mv` took the name from the valid holder.

## Fix

[A lock is of a name](../leases.md#three-rules-after-a-second-try-at-breaking-them). Each write or removal of that name has the guard, and so has a rename from or onto it, which fails with `ENOLCK`. A rename that cannot have guards renews the lease first.

## Tests

`a_passed_holder_changes_nothing_by_the_files_name`, with a planted bug.
