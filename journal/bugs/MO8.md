# MO8: a stalled `keel mv -r` went on after its lease had passed to a lock

**State:** fixed. A model found it.

## Cause

The renewals' answers were ignored, and no request named the folder's lease.

## Fix

Each move and delete has that lease as a guard, from Python too. Any ring that holds part of the folder checks it. A lock in one ring ends the lease only there, so a move that has had no renewal for 40 s first waits for one from all rings, and stops if that fails.

In a folder that spans rings, a request that had passed this check before the stall can still apply in a ring that has no lock. So can the delete of a marker, after all files have moved.

## Tests

`a_move_that_has_lost_its_folders_lease_takes_no_more_files` and `a_folders_lease_guards_a_delete_in_each_of_its_rings_until_a_lock_passes_it`. The wait for a renewal has no test in the project, since that would take a minute.
