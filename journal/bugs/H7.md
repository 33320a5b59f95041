# H7: wrong addresses stopped a healthy cluster for good

**State:** fixed

## How it showed

`add` published two mistyped addresses. Every server dialled them at once, so the catalog had no quorum with which to correct them.

## Cause

Nothing tried an address before it was published.

## Fix

`add` dials each changed address, and checks the server's key there, before it asks and again once it has its signatures. It refuses if a server answers at its old address and not at the new one. It also
refuses an address that does not answer, unless a quorum of the catalog answers without it.

Servers do not fall back on the last address that worked, since that would hide the mistake until they restart. The check is made from the administrator's machine, so it passes an address that only that machine can reach.

## Cost

A running server must be moved or stopped before its new address is published.

## Tests

`no_address_is_published_that_would_cut_a_server_off` in `cli/tests/cluster/orders.rs`. The planted bug is `wrong-address-published`.
