# KH6: of two commands at once, the later undid the earlier

**State:** fixed

## How it showed

Two `add` commands gave their servers the same number, and the later record replaced a server that had seats. A change to a group's invitations brought back a dismissed manager.

## Cause

A command read the version that it replaces when it published, and not when it planned. The catalog let a server's record change its key.

## Fix

A command names the record that it planned on, and fails if the catalog has another. A manager's use of an invitation does not count as a change. The catalog lets only the address of a listed server change.

## Cost

The later command must be run again. It does not plan again by itself, since the answer to its question was about another plan.

## Tests

`of_two_commands_at_once_the_later_undoes_nothing` in `cli/tests/cluster/orders.rs`, and `only_the_address_of_a_listed_server_changes` in `execution/tests/execution/orders.rs`. The planted bugs are
`later-command-undoes-the-earlier` and `server-changes-its-key`.

## Attacked

Broken: an order was checked against the layout from before its block. Two orders in one block listed one key twice, and founded a ring under administrators whom the first had just retired. An order now sees the records before it
(`an_order_sees_what_the_orders_before_it_in_its_block_have_published`, `order-blind-to-its-block`).
