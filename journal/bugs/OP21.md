# OP21: after the upgrade, a dropped number replaced or erased another user's version

**State:** fixed

## How it showed

A model found it, testing the operator's tools. A recovery under 0.1.0 dropped a user's version 2, and a colleague's save got that number. After the upgrade, the first user's `--if-version 2` and `--erase-version 2` applied to the colleague's version. 0.1.0 refused both.

## Cause

0.1.0 signed such a request for one history. Eras replaced that, but both histories of a recovery under 0.1.0 are era 0. The converted floor stopped only reads.

## Fix

`Session::prepare`, which signs for every interface, refuses a condition, erasure, rollback or move that names a number of era 0 while such a floor covers its key. The error is the one that reads give. The ring cannot do this, since the two versions have the same number. Once the user has accepted the loss, the number means the version that the ring has.

## Cost

A look at the user's floors, in memory, for each request that names a version of era 0.

## Tests

`a_loss_that_a_profile_of_format_5_had_yet_to_accept_is_still_reported` in `client/tests/core/profile.rs`. Planted: `dropped-number-of-era-0-is-signed`.
