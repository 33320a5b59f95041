# FR3: `recover` carried out a revocation that had been refused

**State:** fixed. A model found it, testing the fixes of recovery.

## How it showed

A `revoke` never got its second signature. After a `rotate` and a restore, `recover` called it lost, and revoked that user.

## Cause

The fix of [OP22](OP22.md) took every order of earlier administrators in the profile for given.

## Fix

An order counts only if a threshold of the administrators of its own time signed it.

## Cost

None.

## Tests

`a_recovery_repeats_only_what_enough_of_the_earlier_administrators_signed` in `cli/tests/cluster/lost_layout.rs`. Planted bug: `refused-order-passes-for-given`.
