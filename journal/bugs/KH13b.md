# KH13b: `admin sign` accepts a recovery that passes over the epoch which a handover began

**State:** fixed

## How it showed

In the simulator, two members had voted for a handover and were cut off before its certificate came. The next epoch saved without them. A forged recovery from the handover's header, with a committee of the forger's choice, passed the signer's check.
Such an order forks the ring, or drops what the next epoch has saved.

## Cause

Only `recover` obeyed rule F5. The testimonies of [KH13a](KH13a.md) do not cover it, since those two members truly hold nothing above the handover.

## Fix

If the header is a handover of the epoch that is to end, `sign` accepts only the order that completes it. No flag lifts that, since `recover` never asks for another.

## Cost

None.

## Tests

`nobody_signs_a_recovery_that_passes_over_the_epoch_which_a_handover_began` in `sim/tests/seats/successors.rs`. The planted bug is `f5-skipped-epoch-signed`.
