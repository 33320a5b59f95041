# OP14: a server that was drained while the policy had lapsed got seats from balancing

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

After `rotate`, `drain` and `balance set`, balancing moved a dead server's seats to the drained one.

## Cause

A drain adds its servers only to a policy that is in force, since publishing one would renew it.

## Fix

A first or renewed policy begins with every drained server in its list, unless `--except` gives the list.

## Cost

One survey.

## Tests

`a_drained_server_gets_no_seat_from_a_rebalance_or_a_new_policy_until_it_is_included` in `cli/tests/cluster/orders.rs`.
