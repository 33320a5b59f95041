# LG7: a shared lock was given just after another site's exclusive one

**State:** fixed. A model found it.

## Cause

A shared lock on a file with bytes takes no lease. It read the leases and the file only as recently as the mount shows anything, which may be 0.9 s ago. A tester saw it in 2 of 24 tries. On a healthy cluster it did not show in 60, but it does in the model, now that its lagging server lags in leases too.

## Fix

Such a lock waits for a round that began after it. If it then gets a new version, it looks at the leases again.

That costs a round trip at each `open` of HDF5, and in a split project another at the next lookup. SQLite locks for each statement outside a transaction, so each of those pays too. At first its lock was excepted, but it could then miss a commit that another site had finished, against P551. Having each exclusive lock wait out that second was weighed, and would cost more than a save.

## Tests

`a_shared_lock_follows_an_exclusive_one_that_was_only_just_given_or_ended`, with a planted bug.
