# KH7: wrong addresses stopped a healthy cluster for good

**State:** fixed

## How it showed

`add` published two mistyped addresses. Every server dialled them at once, so the catalog had no quorum with which to correct them.

## Cause

Nothing tried an address before it was published.

## Fix

`add` dials each changed address, and checks the server's key there, before it asks and again once it has its signatures. It refuses if a server answers at its old address and not at the new one. It also
refuses any change unless a quorum of the catalog is in touch and keeps its addresses.

Servers do not fall back on the last address that worked, since that would hide the mistake until they restart.

## Cost

A running server must be moved or stopped before its new address is published. At most f of the catalog's members change their addresses at once.

## Tests

`no_address_is_published_that_would_cut_a_server_off` in `cli/tests/cluster/orders.rs`. The planted bug is `wrong-address-published`.

## Attacked

Broken: addresses that only the administrator's machine can reach passed, however many. Now the catalog's quorum never depends on a new address, or on a member that hears nobody
(`no_more_addresses_change_at_once_than_the_catalog_can_do_without`, `too-many-addresses-published`).

## Two commands at once

Two `add` commands could both pass the check before either order applied. The catalog now refuses an order that changes the addresses of its members if, with those that were written since the order's date, they are more than f.
The command then exits with 4. Run again, it checks the addresses again and asks for new signatures, since the kept order has the old date.

The test is `orders_that_were_planned_together_change_no_more_addresses_than_the_catalog_can_do_without` in `execution/tests/execution/orders.rs`, and the planted bug is `addresses-of-concurrent-orders-add-up`. It does not race
the commands themselves. The new signatures are tested by `a_change_of_address_is_signed_anew_only_if_another_has_overtaken_it` in `cli/tests/cluster/orders.rs`, with the planted bug `overtaken-order-is-kept`. The rule goes by the order's date, so a machine whose clock is ahead leaves a gap of that length.
