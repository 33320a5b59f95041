# KH19a: an order whose reservation was voided can still be followed

**State:** fixed, within an assumption. See [the later rule](../the-highest-era-wins.md). What follows is from before it.

## How it showed

A recovery with one survivor had its order signed, and was interrupted. The three missing members resumed out of that survivor's reach, and saved. A second recovery kept those saves, and so chose another successor.
The first order was then handed out, and the servers that only it names followed it. This takes more than f faults and a site.

## Cause

An order verifies for ever, and the servers that it names hear nothing of the order that took its place.

## Fix

Rule F6. A server that a client hands an order first sends SYNC to the old members. An answer with another successor takes it there, and the order then ends nothing. A certificate above the order's header, stamped after
the order's date, has it refuse. The same holds for an order among an instruction's epoch changes. Having only the old members refuse was tried before, and did not help, since they are not the ones who begin.

A certificate above the header alone would not do as a proof. A liar could show one whose blocks it withholds, and no recovery would ever begin. At first every server waited for the answers. That failed
`a_second_recovery_fences_the_new_members_that_missed_the_first`, and is needless for a survivor whose reservation was made with f+1 survivors, which now follows at once.

**What remains.** No rule closes it. Take two runs. In one, the three are gone for good, and the order's committee must begin without them. In the other, the survivor is gone for good, and the three must resume after their power cut. Now put the two
halves of those runs on either side of a partition. Each side sees just what it saw before, and so both save. Only giving up one of those two recoveries prevents that.

A lying primary can also say that it has followed the order, and is believed. An honest server that followed it behind a partition says the same. Refusing both would leave that server, and any that it has told, in an epoch
that the others never enter, while the old members go on saving. The next recovery would go on from the later epoch, and drop more than is dropped now. So that was not built. Clients and the catalog, too, follow whatever order verifies.

## Cost

A recovery with no more than f survivors takes up to 3 s longer. A server that is handed an outdated order keeps an empty replica of that ring. If `recover` is run again after it has used its order, that order
is signed anew, so that its date is later than any certificate ([KH19b](KH19b.md)). If the operator's clock is behind, a liar who withholds a certified block can have the order refused until that clock has passed the block's stamp, or is set right.

## Tests

In `sim/tests/seats/successors.rs`: `nobody_follows_an_order_whose_reservation_later_saves_have_voided`, which now allows for that empty replica, `an_outdated_order_drops_nothing_if_it_comes_among_the_epoch_changes_of_an_instruction`
and `a_liar_that_withholds_a_certified_block_cannot_have_a_recovery_order_refused`. Planted bugs: `f6-order-followed-unasked`, `f6-answers-ignored` and `f6-old-certificate-blocks`.
For child rings, `an_outdated_order_drops_nothing_of_a_child_ring` (`f6-child-ring-opened-past-its-recovery`) and `a_child_ring_is_recovered_twice_onto_servers_that_never_held_it`. For a slow clock,
`a_recovery_ends_though_only_some_of_the_next_members_follow_its_order` and `a_recovery_whose_order_all_refuse_for_its_date_ends_when_it_is_run_with_a_true_clock`.
`an_outdated_order_drops_nothing_if_a_lying_server_says_that_it_has_followed_it` is expected to fail.
