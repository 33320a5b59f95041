# CL46: while a split project's first ring is down, a mount of another ring's folder can rename nothing

**State:** fixed

**Found by:** a model, testing clients.

## How it showed

A project had five rings, and two members of the first were stopped. A mount of a folder whose ring shared no server with that one saved and synced a new file. `mv` of that file then failed.

## Cause

Since the fix of [FM10a](FM10a.md), a rename takes a lease, so that it cannot pass another site's lock. All of a project's leases lie in one folder at its top, and so in the ring that holds that name.

## Fix

A file's lease is now kept by the file's own ring, which checks it as it moves the file: see [leases](../leases.md). A rename of a file takes none.

## Tests

`a_rename_that_meets_no_lock_is_one_update_and_takes_no_lease`, and `each_half_of_a_split_keeps_the_leases_that_bear_on_it`. The bug's script passed before it was deleted.
