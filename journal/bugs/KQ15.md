# KQ15: a follower that knew of a later epoch than its parent's push accused that parent

**State:** fixed

## How it showed

`keel-sim --faults disasters --seed 7000245` failed "the honest are not accused", at a15e2044. A primary had just started, and followed the catalog. It blamed its honest parent for a push: "it is of epoch 2, not epoch 1".
It then banned that parent. Nothing false was accepted.

## Cause

A member or a joiner that lags can enter an epoch before its state has reached it, so its checkpoint may hold later epochs than its header. The primary's knew of epoch 2, and had a header of epoch 0.
Its parent had been cut off, and pushed the next header, which handed over to epoch 1. `Chain::check` passed that to `verify_tip`, which demands that the known epochs end at the header's.

A parent that is up to date could be accused too, if the blocks did not fit in one push and that push ended in the old epoch.

## Fix

`Chain::check`, in `reads/src/chain.rs`, takes such a push for old, and ignores it. If the parent says that more follows, the follower copies the state, since a resend would end in the same place.
The header is still not accepted: a recovery may have dropped it, and the keys of an ended epoch are not trusted.

The two other callers of `verify_tip`, which judge the answer to a probe and the offer of a state, already allowed for this. The client and the members check an old header against the committee of its own epoch.

Another model then ran 150 storms of disasters from seed 8100000, and 100 of handovers from 8200000. No honest server was accused. One failed, 8100012, and is [B13a](B13a.md).

## Cost

Such a follower copies the state if it is more than one push behind the end of its epoch. No format changes.

## Tests

`a_follower_that_knows_of_a_later_epoch_than_a_push_blames_nobody` in `reads/tests/reads/following.rs` has both kinds of parent. Planted: `push-from-an-ended-epoch-is-a-lie` and `short-push-from-an-ended-epoch-is-ignored`.
