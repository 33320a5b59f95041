# K60f: a recovery that drops a whole epoch uses its number again, and the user is not told

**State:** narrowed

## How it showed

While the fix of [K60a](K60a.md) was attacked, in the simulator. One member was down while it was replaced. A user saved version 2 in the new epoch, and then all of that epoch's members and the secondaries were lost.
The recovery went on from the replaced member, and another user's save got the number 2. A liar passed on the first user's `--if-version 2`, and it replaced that version.

In a test of the client alone, with no liar, the catalog then announces the recovered committee. The user's next read gives her the other version 2, and no error. That breaks P88.

This takes more than f faults and a site, and no survivor may have heard of the handover. If the catalog has announced the handover, `recover` refuses the plan ([I3e](I3e.md)).

## Cause

The recovery ends an epoch that a handover had already ended, so two committees have one number. A floor and the signature of rule F7 both name an epoch only by its number.
So the user's floor seems to come from after the cut, and her signature for the lost epoch is good in the recovered one.

## Fix

A floor now has its epoch's *lineage*: the last recovery that the epoch descends from. The catalog's cuts name their recoveries. If a recovery began an epoch from the lineage's to the floor's, and is not the lineage, it has dropped the floor's epoch.
An order that only completes a handover begins no lineage, since others have the certificate instead. Of two floors that merge, the dropped one stays. A ring's cuts also apply to the floor in the child ring of a split that was dropped.

The signature of rule F7 covers the lineage too, and the ring judges it by the same test. A handover keeps the lineage, so a member that is an epoch behind still keeps the update ([K60a](K60a.md)).
A signature for a dropped epoch may have the higher number, so it does not displace a pooled one.

An announcement keeps the cut that began the present lineage, however old. At first it did not: after 61 completed handovers, a new client would have signed for a lineage that the members refuse.

The committee's hash was set aside, on paper. A client's chain begins at the catalog's last announcement, so it often lacks the floor's epoch. And a member that is behind could not judge a signature.

**What remains.** Each has a test that is expected to fail. In the first two, the signature stays good too.

- The dropped epochs had a recovery of their own, which the catalog has not announced, with a higher number than the recovery that drops them. Its lineage looks like one that the client has yet to hear of.
- An order completes one handover (F5), and so drops the epochs after another. Both have the same lineage.
- A split was dropped, and the ring splits again before the user reads, or her only floor is in a child of the dropped child. She is not told in every ring that has those keys.
- A floor from a profile of format 3 has no lineage until it is next raised.

## Cost

After a voided recovery order, a loss can be reported that did not happen: [K60g](K60g.md).
A cut has up to 9 more bytes, so an announcement has room for a ring's last 61, where it had 85. A floor has 17 more, and a request that names a version 16. A profile's memory of format 3 that lists a cut is refused, and left as it is.

## Tests

In `client/tests/core/splits.rs`, `a_user_is_told_of_a_lost_save_though_the_recovery_dropped_its_whole_epoch` catches `lineage-of-a-floor-is-ignored`,
`only_a_floor_from_a_dropped_epoch_is_lost_however_floors_merge_and_recoveries_follow` catches `lineage-is-lost-in-a-merge`, `an_order_that_only_completes_a_handover_drops_no_epoch` catches `lineage-begins-at-a-completed-handover`,
and `a_user_is_told_of_a_save_that_was_lost_with_a_split` catches `lineage-of-a-dropped-split-is-ignored`.
`no_loss_is_reported_after_recoveries_and_splits_that_lose_nothing` tries 256 histories. These are expected to fail:

- `a_user_is_told_of_a_lost_save_though_a_handover_and_a_recovery_were_both_dropped`
- `a_user_is_told_of_a_lost_save_though_an_order_completed_another_handover`
- `a_user_is_told_of_a_save_that_was_lost_with_a_split_though_the_ring_has_split_again` and `a_user_is_told_of_a_save_that_was_lost_with_two_splits`
- `a_user_is_told_of_a_dropped_epoch_though_her_floor_is_of_the_format_before`

`a_liar_cannot_pass_on_an_update_that_was_signed_for_an_epoch_that_a_recovery_dropped`, in `sim/tests/seats/recoveries.rs`, catches `f7-dropped-epoch-counts` and `f7-lineage-is-not-signed`.
`a_signature_for_a_dropped_epoch_does_not_displace_a_good_one` catches `f7-dropped-signature-displaces`.
`an_announcement_keeps_the_last_lineage_however_many_completed_handovers_follow`, in `execution/tests/execution/orders.rs`, catches `lineage-is-trimmed-from-an-announcement`.
