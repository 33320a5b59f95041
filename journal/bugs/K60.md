# K60: a recovery that must drop a save uses its number again

**State:** open

## How it showed

All three signers of a save were lost. After the recovery, the next save got the same version number. This takes more than f faults and a site, and `recover` says first that saves may be lost.

## Cause

A version's number is one more than the last in the state, and the state that survives knows nothing of the dropped save.

## Fix

None is possible while numbers are consecutive. Take two runs in which a file is at version 1 and three members are then destroyed. In one, they had saved version 2, and only its user knows. In the other, they had saved nothing.
Every surviving server and the operator see the same in both. So another user's next save, with `--if-version 1`, gets the same number in both. In the second run the checks of P23 and P26 in `audit/PROMISES.md` demand 2,
and in the first P9 forbids 2. Refusing the save breaks the promise that a recovered ring saves again.

What is left is to give up consecutive numbers: after a recovery that may lose saves, every file's next number would be above a bound that grows with the epoch. The survivors know neither which files were saved nor how often, so that
is every file of the ring, and every new one, for good, though most such recoveries lose nothing. That was weighed against the code, and not built. A gap is how a reader knows that a version is gone: `restore --at` could then
no longer say that a file was absent, or what it was just before the gap, and a number that was never used would be proved "gone". The bound would also have to be in the committee, and so in every certificate, since a second recovery
can drop the block that noted it.

A client that saw the dropped save reports the loss (see also [Q4](Q4.md)), and no longer acts on the reused number ([K60a](K60a.md)).

## Cost

None.

## Tests

`a_recovery_that_drops_a_save_does_not_use_its_number_again` in `sim/tests/seats/recoveries.rs` is expected to fail.
