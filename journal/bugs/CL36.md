# CL36: in a split project, a shared lock was given beside another site's exclusive one

**State:** fixed

**Found by:** a model, testing the clients.

## How it showed

A mount of a folder in the second ring, whose nearest server lagged, gave `flock -sn` while Una held `flock -x`. Its holder read her half-done update.

## Cause

Leases lie at the project's top. Rounds covered only the mounted folder's rings, so nothing made the read of a lease recent.

## Fix

In a split project, a round of the leases' own rings comes before each read of a lease that decides a shared lock, a test or a rename, or that finds another holder.

## Cost

In a split project each shared lock takes a round trip, so HDF5 does at each open. A rename takes one more.

## Tests

`a_shared_lock_sees_a_lease_in_another_ring_though_the_nearest_server_lags` in `mount/src/tests/locks.rs`, with a planted bug.

## What else was weighed

Adding the leases' ring to every round would cost a lock nothing. But the files' ring may show a save before that round shows the lease under which it was made, and each read would fail whenever the first ring is down.
