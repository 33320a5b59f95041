# OP53a: a ring that kept a lost `rotate` took no order under its repetition

**State:** fixed in a cluster that is founded at level 4, and open in an older one, whose clients of 0.3.0 [could not verify the handover](../opening-level-4.md)

A model found it with [OP53](OP53.md). Such a ring saved, and took the catalog's news. But it could not be moved or recovered, and a later `rotate` did not reach it.

Its committee names the lost change by a digest alone, and every verifier demanded that digest in each order's list. [Kept orders](../kept-orders.md) made the case rare, and `rotate` waits while a ring is passed over.

**The fix.** We thought that a handover to the repetition needed a new form. It needs no new bytes: its list has the lost change first, and then the series from the founders, which no valid list could have before.
The lost change shows who the ring's administrators are. The repetition is later, appoints none but them with no lower threshold, and is signed by those whom it appoints. That is the consent that rule O5 already takes from a client.
When a ring refuses an appointment, the command takes the lost change from the servers, which keep it.

Only a handover may have such a list. In any order's list it would have changed the count of generations, which the catalog writes.

**What is left.** The series must fit in an order whole, which is about 38 KiB. A ring that has lost its quorum before it has handed over still cannot be recovered. The model of restores does not have this handover.

The tests are `lost_rotations::rings_that_kept_a_lost_change_take_orders_under_its_repetition` and `o5_a_ring_that_kept_a_lost_change_goes_on_only_to_one_that_its_administrators_have_signed_since`.
