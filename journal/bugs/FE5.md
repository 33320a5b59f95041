# FE5: a recovery ring by ring never repeated the lost revocations

**State:** fixed

## How it showed

A model, trying to break the second fixes of recoveries, found it. After `recover --ring 0` and `recover --ring 1,2,3,4`, a revoked key had its rights.

## Cause

The first command waits with those orders, since the catalog has not read the rings. The second did not look for them, since it did not name the catalog.

## Fix

Every `recover` looks for them, if the catalog has a quorum.

## Cost

One more survey.

## Tests

`lost_layout::a_recovery_ring_by_ring_repeats_the_profiles_revocations_too`.
