# Q2: after a second recovery, a primary accused an honest secondary

**State:** open

## How it showed

It was seen twice before the recovery's rules were restated, and nothing of those runs was kept. It could not be made to show again, so no test is expected to fail. That does not prove that it is gone.

## Cause

Not known. The likeliest is [H19](H19.md): a second recovery could give an epoch a second successor, and a certificate of one does not verify under the other. That is now left only in the case of [H19a](H19a.md).
By reading, an offer or a push from an epoch that has ended, or one that skips epochs, is passed over without blame.

## Fix

None.

## Cost

None.

## Tests

`nobody_accuses_an_honest_secondary_after_two_recoveries` in `sim/tests/seats/successors.rs` makes the second recovery at five moments, with a secondary that keeps up and one that does not. Run once with 20 more seeds, which makes 200 pairs of recoveries, it showed no accusation either. Every storm fails on a false accusation too.
