# XF6: `restore -r` puts a spent journal beside a database from a mount

**State:** open

## How it showed

A model found it, trying to break the fix of [VP4](VP4.md). The next reader undid the last commit. 0.3.0 does the same.

## Cause

`logs::is_spent` takes new bytes beside a log for a checkpoint, after which a log is harmless. For a rollback journal they are the commit.

## Fix

None was built. A sync can also save new bytes beside an unchanged journal, in the middle of a transaction, and that journal must come back. The times alone do not tell the two apart.

## Tests

`a_journal_that_a_commit_deleted_stays_deleted`, which is expected to fail.
