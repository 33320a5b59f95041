# CL47a: an S3 tool's sync of a whole bucket ended a mount's lock

**State:** fixed

**Found by:** a model, fixing CL47.

## How it showed

Bob held a lock while Una ran `aws s3 sync --delete` on the bucket. Another mount then got the lock. `keel mv -r` of a whole project likewise moved the lease away.

## Cause

[CL47](CL47.md)'s fix left leases in S3's listings, since a bucket with a killed mount's lease could otherwise never be emptied. `keel mv` has a listing of its own.

## Fix

`ListObjects` passes over a lease until it has lapsed, by the time in the page's certificate. `keel mv -r` leaves leases where they are.

Refusing the delete was weighed, but the tool's sync would then fail.

## Cost

While a mount holds a lock, a bucket that looks empty cannot be deleted, and a listing by folders shows `.keel-locks/` with no object below it. `ListObjectVersions`, `keel ls`, `keel rm -r` and Python still show leases. Locks bind only mounts, so `keel mv` still moves a locked file.

## Tests

`s3_lists_no_lock_that_is_held_and_no_move_of_the_project_takes_it_along` in `cli/tests/cluster/mounted.rs`, with two planted bugs.
