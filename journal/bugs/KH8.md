# KH8: a removed server's key was listed again

**State:** fixed

## How it showed

An `add` from a file that still had a stolen server's line listed its key under a new number.

## Cause

The record of a removal kept only the server's number.

## Fix

It keeps the whole record. `add` and the catalog both refuse a key that is or was listed.

## Cost

The record's format has changed. The catalog reads its whole layout for each order, which was not measured.

## Tests

`a_removed_server_is_not_added_again` in `cli/tests/cluster/orders.rs`, and `a_removed_servers_key_is_never_listed_again` in `execution/tests/execution/orders.rs`. The planted bug is `removed-key-listed-again`.

## Attacked

Two orders in one block could list one key twice: see [KH6](KH6.md). A removed key stayed refused, by an order and by an introduction.
