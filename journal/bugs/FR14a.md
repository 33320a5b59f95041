# FR14a: at the limit of rotations, a revoked key still counted towards orders

**State:** fixed

Each order carried every change of administrators, so their number was limited ([PC14](PC14.md)), and a stolen key could not be rotated out ([FR14](FR14.md)).

From ruleset 3 on, an order carries only [the latest changes that fit](../kept-orders.md#orders-that-leave-changes-out). The limit is gone, with both exceptions in `revoke`.

The test is `orders::the_administrators_can_change_more_often_than_an_order_has_room_for`. Planted: `o1-anyone-names-the-first-administrators`.
