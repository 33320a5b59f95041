# ZZ2: a passed holder's mapped page took the next holder's file

**State:** fixed. A model found it.

## Cause

A lease's end collected mapped pages after the unlock had forgotten the file's lock, so their save had no guard.

## Fix

A file that is open for writing goes on resting on its lease after its last lock, until its pages have been collected. That is before the lease's last saves, so a plain write never meets the end of its own lease: it is among those saves, or has no guard.
A lease that is taken again collects first, so that the pages are judged by the one under which they were changed.

Collecting at each unlock was weighed, and would write SQLite's `-shm` to the journal several times in a transaction.

## The lead beside it was real

SQLite commits by removing its journal, and the unlock that follows waits for that removal. It ignored a failure. So after an outage, or a stall of a minute, SQLite confirmed a commit that the next holder rolls back.
In the stall the removal even succeeds, since the rival has removed the journal too.

Now the end of an exclusive lock under which a log was removed fails with `ENOLCK`, unless the removal is saved and the lease is still this mount's. An unlock ends the lock all the same. It costs a renewal only if the last is over 30 s old.

## Tests

In `mount/src/tests/locks.rs`: `a_page_that_a_passed_holder_has_mapped_never_takes_the_name_after_the_unlock`, `a_write_just_after_an_unlock_does_not_conflict_with_the_end_of_its_own_lease` and `a_lock_does_not_end_well_while_keel_may_undo_the_commit_that_removed_a_journal`. The first and the last have planted bugs.
