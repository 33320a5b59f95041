# WN10: `rebalance` gave a drained server seats again

**State:** fixed. A model found it, reading the manual's warnings.

## How it showed

A server was drained to be switched off. The next `rebalance` filled it again, with one line of warning.

## Cause

It was the emptiest server of its site, and only `--except` kept it out.

## Fix

A drained server gets only a seat that would otherwise stay empty, as in `replace`. `--include` gives it its share again. A server that lost its last seat in a recovery was not drained.

## Cost

A program that drains a server and later runs `rebalance` to fill it must add `--include`.

## Tests

`a_drained_server_gets_no_seat_from_a_rebalance_or_a_new_policy_until_it_is_included` in `cli/tests/cluster/orders.rs`. Planted bug: `rebalance-seats-a-drained-server`.
