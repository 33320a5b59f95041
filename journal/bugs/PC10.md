# PC10: `keel mount` did not start if the profile's disk had no locks

**State:** fixed

**Found by:** a model, checking every promise.

## How it showed

With each `flock` failing, every command worked but `keel mount`. The manual says that a profile needs no locks.

## Cause

A lock on the journal was the only sign that its mount was running.

## Fix

If a new journal gets no lock, it is marked, and is from then on claimed by links that name a process (`mount/src/journal/owners.rs`). One is passed over only if its process has surely ended: `/proc` no longer shows it, or its machine has started again.

## Cost

On such a disk, a killed mount's journal is not taken over from another machine or container until the user removes its links. Two running machines that share the disk, and have the same name and the same `/etc/machine-id`, would each take the other for its own earlier start.

## Tests

`a_journal_on_a_disk_without_locks_has_one_mount_at_a_time_and_outlives_a_kill` in `cli/tests/cluster/mounted.rs`. The test in `owners.rs` has a planted bug.

## What else was weighed

Links on every disk would be one mechanism, but a restarted container could then no longer save what the last had left. A heartbeat would give the journal of a paused mount to a second one.
