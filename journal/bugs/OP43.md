# OP43: a revoked key worked for as long as `recover` copied content

**State:** fixed

## How it showed

A model found it, testing the operator's tools. After a restore, a key that had been revoked since the backups read a new file and deleted an old one, while a new member was still copying.

## Cause

`recover` reopened the rings first, then waited for all content, and only then repeated its profile's lost orders.

## Fix

The lost orders now come before the reconciliation. A provisional ring reopens only once it has read the catalog's log, so it has the revocation before it serves anyone. The wait for content comes last of all.

## Cost

The rings reopen only once that file of orders is signed too. A revocation that only another administrator's profile has still waits for her own run.

## Tests

`no_ring_reopens_before_it_has_the_profiles_lost_revocations` in `cli/tests/cluster/lost_layout.rs`. Planted: `rings-reopen-before-the-lost-orders`.

## What else was weighed

Moving only the wait for content would have left the key its rights for as long as the signatures take.
