# KH5: `remove` took out a server that had seats

**State:** fixed

## How it showed

A server got seats while `remove` waited for its answer, and was removed. No command could name it, `status` said that all was well, and `recover` waited for it for ever.

## Cause

`remove` checked before it waited, the catalog took any removal, and a removed server lost its name.

## Fix

`remove` surveys again once it has its signatures, and announces what it finds. The catalog refuses to remove a member that it knows of, or a server that an open decision would seat.
The rings learn of a removal as they do of a revocation, and then refuse that server's request to join.

No check can cover a move in another ring that ends just as the server is removed. So a removed member keeps its name, and counts as lost: `status` reports it, and `rebalance`, `replace` and `recover` move its seat.

## Cost

`remove` makes one more survey. A server that balancing has chosen cannot be removed until that decision ends.

## Tests

In `cli/tests/cluster/orders.rs`, `a_server_that_gets_seats_meanwhile_is_not_removed` and `a_removed_server_that_has_a_seat_is_reported_and_replaced`. In `execution/tests/execution/`, the two tests that begin with
`the_catalog_removes_no_server`, and `a_removed_server_takes_no_seat_under_an_order_that_is_still_open`. The planted bugs are `member-removed`, `joiner-removed`, `removal-checked-only-before-it-waits`, `removed-server-joins` and `removed-member-not-reported`.

## Attacked

An announcement in the same block as a removal was not seen: see [KH6](KH6.md). `remove` now also surveys after its wait for content. That has no test, since the wait itself does not end while the server has a seat.
