# OP53a: a ring that kept a lost `rotate` takes no order under its repetition

**State:** open, though it now takes an earlier release or `--pass-over`

A model found it with [OP53](OP53.md). Such a ring saves, and takes the catalog's news. But it cannot be moved or recovered, and a later `rotate` does not reach it. `keel status` reports it.

Its committee names the lost change by a digest alone, and every verifier demands that digest of each order. A handover to the repetition would have to carry the lost order too, in a new form that clients, the catalog and both verifiers check. That was not tried.

[Kept orders](../kept-orders.md) prevent the first recovery. If it happens all the same, such a ring must have been passed over, or `recover` would have learnt of the change from its servers. So `rotate` now waits while a ring is passed over. Whoever overrules that with `--pass-over` is told the price, and a ring that an earlier release left in this state stays in it.

The wait's test is `lost_rotations::rings_that_kept_a_lost_change_follow_the_catalog_again`. `rings_that_kept_a_lost_change_take_orders_under_its_repetition` is expected to fail.
