# FR10b: `rebalance` filled a server that was drained after balancing had emptied it

**State:** fixed. A model found it, reading the fix of [FR10](FR10.md), which caused it.

## How it showed

Balancing moved a silent server's seats away, and the operator then drained it. Once it answered again, `rebalance` gave it seats.

## Cause

That drain had no seat to move, so the rings' epochs showed only balancing's moves. Its one trace was the policy's list, which `rebalance` did not read.

## Fix

A server that has lost its last seat counts as drained if the policy excepts it, too. `drain` and `replace` plan by the same rule.

## Cost

Such a server needs `--include`, even if it is in the list through `balance set --except`.

## Tests

`a_server_that_is_drained_after_balancing_has_emptied_it_stays_empty` in `cli/tests/cluster/balancing.rs`. Planted bug: `a-drain-of-an-empty-server-is-forgotten`.
