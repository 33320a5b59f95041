# KQ4: a client can miss that a recovery dropped its save

**State:** fixed

## How it showed

In the simulator, one member alone saw a long branch prepared. The other three changed the view, saved on a shorter branch, and were all lost. The recovery went on from the long branch. The user who had saved was told of no loss,
and read other content under her version's number. This takes more than f faults and a site, and `recover` says first that saves may be lost.

## Cause

A client compares its floor with a recovery's cut by height alone. A higher header need not descend from a lower one, if it was prepared in an earlier view.

## Fix

The recovery order says where its header was prepared, and `admin sign` checks that against the votes and the members' testimonies. The catalog's list of cuts and each floor keep the view too.
By Lemma 2, a header at or past the floor's position includes what the user has seen. For any other the client reports a loss.

## Cost

The order, a cut and a floor each have a new field. An announcement has room for a ring's last 85 cuts, where it had 128.

A header of an earlier view may include the user's after all, as when a later view has only certified it again. The client cannot tell, and says that work may be lost. By rule F3 that takes more than f faults and a site.

## Tests

`a_user_is_told_of_a_lost_save_though_the_recovery_went_on_from_a_higher_branch` in `sim/tests/seats/recoveries.rs`. The planted bug is `loss-judged-by-height-alone`.
