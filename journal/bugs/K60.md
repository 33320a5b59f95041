# K60: a recovery that must drop a save uses its number again

**State:** fixed, by [eras](../eras.md). What follows is about the rules before that.

## How it showed

All three signers of a save were lost. After the recovery, the next save got the same version number. This takes more than f faults and a site, and `recover` says first that saves may be lost.

## Cause

A version's number is one more than the last in the state, and the state that survives knows nothing of the dropped save.

## Fix

None keeps all of [the promises](../../audit/PROMISES.md) as they are checked. Take two runs in which a file is at version 1, and three of its ring's four members are then destroyed. In run A they had saved version 2, and only its user knows.
In run B they had saved nothing. The operator recovers the ring, and another user saves with `--if-version 1`. The operator, that user and every surviving server have the same inputs in both runs, so they do the same in both:

| the save | breaks |
|---|---|
| gets the number 2 | P9 in run A: two contents under one number. This is what Keel does. |
| gets a higher number | the checks of P26 ("a success has the number N+1") and P23 ("no gaps in a log") in run B |
| is refused, or is a conflict | P27 in run B: neither its condition nor its right has failed |
| gets no outcome | P31 in both: the recovered ring has 2f+1 honest members |

The only other way is not to recover such a ring. P86 allows that, since it covers only f members and a site, and those leave f+1 survivors. The operator has that choice now: `recover` says "SAVES MAY BE LOST", and asks.
To take the choice away would end the ring's saves and fresh reads for good, in run B too, and would not bring the save back.

**The second row was tried,** since it is the weakest: the checks forbid gaps, but the words of P23 and P26 do not. In an experiment, a recovery with no more than f survivors marked its committee, and each file's next number was then above
a bound that grows with the epoch. The survivors know neither which files were saved nor how often, so that is every file of the ring, and every new one, for good.

- The expected failures of K60 and [K60a](K60a.md) no longer failed.
- In run B, the save got the number 143,360, and version 2, which never existed, was proved "gone". The simulator's check "no version expires early" failed, which is P6.
- 17 other tests of `sim/tests/seats` failed, each on a number. Six of them expect a dropped save's number to be used again. The other eleven demand the next number after a recovery that was only at risk.

A gap is how a reader knows that a version is gone, so `restore --at` could also no longer say what a file was just before one. Mending that and P6 takes each version naming the one before it, and the bound in the committee, since a second
recovery can drop the block that noted it. That changes every certificate and every stored version, and the checks of P23 and P26 would still fail. So it was not kept. It is the way to go if those two checks are ever given up.

A client that saw the dropped save reports the loss (see also [KQ4](KQ4.md)), and no longer acts on the reused number ([K60a](K60a.md)).

## Cost

None.

## Tests

`a_recovery_that_drops_a_save_does_not_use_its_number_again` in `sim/tests/seats/recoveries.rs` is expected to fail.
