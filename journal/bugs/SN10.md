# SN10: erasing a version let the one before it outlive the limit on age

**State:** fixed

## How it showed

A model found it, testing retention. Under a limit of 24 s, version 1 was still served 39 s after it was replaced, because version 2 had been erased.

## Cause

A version's age ran from the time of the next kept version.

## Fix

Under ruleset 2, an erasure or a rollback notes the erased version's time in its predecessor, and the sweep goes by that.

This brought a loss to light ([SN10a](SN10a.md)), which the change would have made likelier. A sweep reads the history as it was before its batch. If that batch replaced a restoration, the sweep saw neither that the version was current nor its new time, and dropped it at once. It now reads the version again before it drops it.

## Cost

Ruleset 2. One more write for an erasure, and one more read for each version that expires.

## Tests

`an_erasure_does_not_prolong_the_version_before_it` and `a_sweep_spares_a_restored_version_that_its_own_batch_has_replaced`, in `execution/tests/execution/calls.rs`. The second also shows the loss under ruleset 1. Planted: `erasure-prolongs-a-version` and `sweep-drops-what-was-just-replaced`.
