# KH13f: `recover` said that it was done, and had passed over a stopped ring

**State:** fixed

## How it showed

In storm 3000277 of the disasters, a ring had lost a site, and a liar alone had the certificate of the handover that replaced it. The recovery ended well for the other rings, and this one stayed stopped. No save was lost. Storm 4010623 was alike.

## Cause

The plan watched only the rings that had a quorum in the first survey, and then chose by the last survey. The liar was missing from the first, so the ring had no quorum and was not watched. In the last it showed the handover.
The next members were a quorum, though none had heard of their epoch. So the ring was neither due nor seen to have stopped.

Reading that code showed a second way. A liar could show the handover first and its certificate later, which passed for progress.

## Fix

Each ring that the last survey clears is watched, if it has not been. Only a certificate of the newest known epoch counts as progress.

## Cost

A plan takes up to 10 s longer each time that a ring turns up in this way.

## Tests

`a_ring_that_a_withheld_handover_seems_to_have_mended_is_still_recovered` and `a_withheld_handovers_certificate_does_not_show_that_the_next_epoch_saves` in `sim/tests/seats/recoveries.rs`.
The planted bugs are `recovery-believes-a-withheld-handover` and `recovery-believes-an-ended-epochs-certificate`. With only this fix added, the storm fences that ring and ends clean.
