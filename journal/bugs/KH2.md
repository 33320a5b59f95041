# KH2: a recovery used an old order, and dropped every save since

**State:** fixed, within an assumption. See [the later rule](../the-highest-era-wins.md). What follows is from before it.

## How it showed

A recovery was interrupted after its order was signed, and the ring resumed. A later recovery found the order in the profile, and went on from its header.

## Cause

Rule F4 was kept by files in one profile, which say that an order was signed, but neither whether it was sent nor whether it still fits.

## Fix

The profile's files no longer decide anything. The fenced members agree on the successor, by one round of Paxos, before the order is sent (rule F4).
A reservation that a certificate has overtaken is void. The members' headers are checked again after the signatures, and the command chooses again if they show later saves.

A rank in the fence was considered, with which a second administrator would cancel the first one's days of signatures.

## Cost

Four files to sign, where there were two, and three more exchanges with the members, each of which may wait 3 s for those that are gone. A new order, a field in reports, and a record in the vote log.

## Tests

In `sim/tests/seats/successors.rs`: `an_order_that_was_signed_before_later_saves_is_not_used_again` and `a_recovery_keeps_what_members_save_that_come_back_while_its_order_is_signed`.
Planted bugs: `recovery-uses-an-outdated-order`, `recovery-outdated-while-signed`. `python3 spec/model.py F4-no-files` finds the bug under the old rule.

## Attacked

The first fix had the order signed together with its reservations. Whoever had that file could hand it out after the ring had resumed, and two saves were dropped. Two changes close most of that:

- Each order is signed only once the step before it is done. So no order exists until the survivors have chosen it, and no firm reservation until they have taken the tentative one.
- That alone is too little, since one fenced survivor does not stop three members that come back. So a member passes its firm reservation on in its answers to SYNC, and those are fenced before they vote.
  Such a ring no longer resumes by itself, and waits until `recover` is run again. `SyncInfo` has a new field.

Tests: `nothing_that_is_signed_before_a_successor_is_reserved_can_drop_later_saves`, `members_that_come_back_save_nothing_that_a_signed_order_would_drop`, `an_order_is_not_sent_if_saves_have_turned_up_while_it_was_signed`,
and `f4_an_answer_to_a_sync_…` in `consensus/tests/member/restart.rs`. Planted bugs: `recovery-signed-before-it-is-chosen`, `recovery-outdated-by-its-last-signature`, `reservation-not-relayed`, `reservation-relayed-unsigned`.
A relayed reservation at first escaped rule O4, which `no_server_obeys_a_change_of_administrators_that_has_expired_unpublished` now checks too.
One for another ring or epoch fences nobody: `f4_a_relayed_reservation_for_another_ring_or_epoch_fences_nobody`, with the planted bug `reservation-relayed-from-another-ring`.

That left members that resume while they hear from no honest survivor, with the order handed out later. Having them refuse an order below their final header was tried, and undone. The order's three joiners
fetched the old blocks, and began the epoch by themselves. Now every server asks the old members first (rule F6, and [KH19a](KH19a.md)), and `a_signed_order_drops_nothing_that_members_save_out_of_the_survivors_reach` passes.

**What remains** takes more than f faults and a site, and then a partition or a lying primary when the order is handed out. [KH19a](KH19a.md) shows that no rule closes it across a partition.
The expected failure is `a_signed_order_drops_nothing_if_it_is_handed_out_where_the_resumed_members_cannot_be_reached`.
