# K45a: one liar could end a copy over a slow link

**State:** fixed

## How it showed

In a test of the fix of [K45](K45.md). A member had timed two honest sources as sluggish, and so asked only the third for an offer. That one sent a forged certificate, and the member gave up the copy.

## Cause

When no offer came, the transfer worked out again whom it had asked. The liar had been dropped by then, so the honest sources looked like the quickest, and were taken to have been asked and to have stayed silent.

## Fix

A round remembers whom it asked. The transfer fails only if that was every source that is left.

## Cost

None.

## Tests

`a_liar_whose_turn_comes_after_the_sluggish_sources_cannot_end_a_copy` in `reads/tests/reads/copying.rs`. Planted: `copy-forgets-whom-it-has-not-asked`.
