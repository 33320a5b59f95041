# K60f: a recovery that drops a whole epoch uses its number again, and the user is not told

**State:** fixed, by [terms](../terms.md). What follows is about the rules before that.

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
An order that only completes a handover begins no lineage, since others have the certificate instead.

The signature of rule F7 covers the lineage too, and is invalid in any other. A handover keeps the lineage, so a member that is an epoch behind still keeps the update ([K60a](K60a.md)).
A signature for a dropped epoch may have the higher number, so it does not displace a pooled one.

An announcement keeps the cut that began the present lineage, however old. At first it did not: after 61 completed handovers, a new client would have signed for a lineage that the members refuse.

That left five cases, with one cause: the floor said too little about where it came from. Dropped epochs could have a later recovery of their own, an order could complete another handover, and a dropped child ring could be one that the ring's range
no longer gives. So a floor now also has its *ancestry*, the names and rings of its last 8 committees. A client's chain begins at the catalog's last announcement, which is enough, since no recovery drops an announced epoch.
`client/src/core/loss.rs` compares the floor with each ring that it descends from, and [the protocol](../../docs/protocol.md) has the rule. A floor of an earlier format takes its ancestry from the epoch changes that its profile has kept, unless its lineage contradicts them.

That work found three more ways to miss a loss, and mended them:

- A merge kept the higher of two floors if each seemed dropped to the other. It now notes the fork.
- A user had saved under an order that was given up, and the ring went on by a handover, so no cut showed the loss.
- A signature for a dropped lineage with a higher number was good until the ring reached that number.

**What remains.**

- *An order completes one handover (F5) and drops another, and the successor saves and hands over by itself.* The cut does not name that successor, and the announcement names a later committee. The signature stays good too. Every quorum of the successor has a member
  that signed the dropped handover, so one of those must have hidden it, or come back. Otherwise the successor is recovered in its turn, and the loss is reported, whatever the heights.
  **A fix is left.** In an experiment each such cut named its successor, for a founded ring only. The expected failure then ended, and the client's other tests passed. It did nothing for the signature.
  It is not in yet, since a cut is part of the messages, the catalog's state, `founding.keel` and exported certificates, and each would need a new format. The client could instead fetch the order from the ring, which was not tried.
- *The floor is 8 or more dropped epochs on, none of them announced.* Its lineage still shows most such losses, but not those that only the ancestry shows: in a child ring, or in place of a completed handover. A longer ancestry only moves that bound.
- *A floor of format 3 whose profile has since replaced its epoch changes with the recovered ring's.* No fix is possible. In one run the user read height 4 of the dropped epoch 1, and in another height 4 of the recovered epoch 1, both in view 0. A read leaves no trace
  in a ring, and format 3 kept only those three numbers. So her profile and every server are the same in both runs, and a report in the first is a false one in the second.

## Cost

A cut has up to 9 more bytes, so an announcement has room for a ring's last 61, where it had 85. A floor has up to 162 more, and a request that names a version 16. A profile's memory has format 5. One of format 3 that lists a cut is refused, and left as it is.

If the catalog has not announced the recovery that dropped a floor's epoch, the user's read now waits for it. At its timeout it says that work may be lost, where it used to say at once that it was ([K60g](K60g.md)).
A leader that is late for a recovered epoch refuses the updates that were signed for it, and may be replaced for that.

A client takes a floor's names from its chain. If it has followed the dropped handover, and the completed one has the same range and a quorum of the same keys, it can give them to a header that was kept. It then reports a loss.
The recovery did drop a certified header that this client had verified, but perhaps no save of its user's. The same holds for a floor of format 3 beside a dropped handover. In a ring that was ever recovered, a user who has read from a chain that stolen keys forged is also told of a loss.

## Tests

In `client/tests/core/splits.rs`, `a_user_is_told_of_a_lost_save_though_the_recovery_dropped_its_whole_epoch` is the first case.
`an_order_that_only_completes_a_handover_drops_no_epoch` catches `lineage-begins-at-a-completed-handover`.
Four of the five cases are now plain tests: `a_user_is_told_of_a_lost_save_though_a_handover_and_a_recovery_were_both_dropped`, `a_user_is_told_of_a_lost_save_though_an_order_completed_another_handover`,
`a_user_is_told_of_a_save_that_was_lost_with_a_split_though_the_ring_has_split_again` and `a_user_is_told_of_a_save_that_was_lost_with_two_splits`.
The fifth is `a_floor_of_an_earlier_format_takes_its_ancestry_from_the_epoch_changes_beside_it`, in `profile.rs`. The planted bugs `lineage-*`, `ancestry-*` and `loss-*` name the tests of each part.
`no_loss_is_reported_after_recoveries_and_splits_that_lose_nothing` tries 256 histories. These are expected to fail:

- `a_user_is_told_of_a_lost_save_though_the_completed_handover_was_followed_by_another`
- `a_user_is_told_of_a_save_that_was_lost_with_more_splits_than_a_floor_names`
- `a_user_is_told_of_a_dropped_epoch_though_her_floor_is_of_the_format_before`

`an_update_that_names_a_version_is_invalid_in_any_other_lineage`, in `execution/tests/execution/orders.rs`, catches `f7-later-lineage-counts`.
`a_liar_cannot_pass_on_an_update_that_was_signed_for_an_epoch_that_a_recovery_dropped`, in `sim/tests/seats/recoveries.rs`, catches `f7-dropped-epoch-counts` and `f7-lineage-is-not-signed`.
`a_signature_for_a_dropped_epoch_does_not_displace_a_good_one` catches `f7-dropped-signature-displaces`.
`an_announcement_keeps_the_last_lineage_however_many_completed_handovers_follow`, in `execution/tests/execution/orders.rs`, catches `lineage-is-trimmed-from-an-announcement`.

## Attacks on the fix

150 random histories of 24 steps lost nothing: recoveries into spans, splits of any ring of the family, and splits that an order completed. Half of them were seldom announced. Processes with old and new directories read in every ring, and merged each other's floors at random.
None of the 10,800 reads failed, no floor noted a fork, and each had its members' lineage. That test was too slow to keep.

The false reports under Cost were all shown, and are expected failures of [K60g](K60g.md), which also has the other attacks.
