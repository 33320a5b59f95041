# B10: an announced handover hid the recovered ring from the operator

**State:** fixed

## How it showed

A liar alone had a handover's certificate, and announced it. After the recovery the operator saw only that epoch, for good.

## Cause

The recovery gave the announced epoch to members who did not exist, so the true chain disagreed with the catalog.

## Fix

The recovery now completes the handover, so there is only one committee for that epoch: see [B2](B2.md).

## Cost

As for B2.

## Tests

`sim/tests/seats/announced_handover.rs`. Planted bug: `recovery-beside-a-handover`.
