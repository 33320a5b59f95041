# Q4: a client can miss that a recovery dropped its save

**State:** open

## How it showed

In the simulator, one member alone saw a long branch prepared. The other three changed the view, saved on a shorter branch, and were all lost. The recovery went on from the long branch. The user who had saved was told of no loss,
and read other content under her version's number. This takes more than f faults and a site, and `recover` says first that saves may be lost.

## Cause

A client compares its floor with a recovery's cut by height alone. A higher header need not descend from a lower one, if it was prepared in an earlier view.

## Fix

None was tried, for lack of time. Comparing positions would do, by Lemma 2. That needs the view in the recovery order, in the catalog's list of cuts, and in every floor that a profile stores.

## Cost

None.

## Tests

`a_user_is_told_of_a_lost_save_though_the_recovery_went_on_from_a_higher_branch` in `sim/tests/seats/recoveries.rs` is expected to fail.
