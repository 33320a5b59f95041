# K60: a recovery that must drop a save uses its number again

**State:** open

## How it showed

All three signers of a save were lost. After the recovery, the next save got the same version number. This takes more than f faults and a site, and `recover` says first that saves may be lost.

## Cause

A version's number is one more than the last in the state, and the state that survives knows nothing of the dropped save.

## Fix

None was tried. The survivors know neither which files were saved nor how often. So the next version of every file in the ring would have to skip more numbers than the lost members could have used, and a file that
the state has never seen could not begin at 1. A client that saw the dropped save reports the loss (see also [Q4](Q4.md)).

## Cost

None.

## Tests

`a_recovery_that_drops_a_save_does_not_use_its_number_again` in `sim/tests/seats/recoveries.rs` is expected to fail.
