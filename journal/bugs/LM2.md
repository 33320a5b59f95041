# LM2: `admin init` took a threshold of 1 for two administrators

**State:** fixed

## How it showed

A model found it among the manual's limits. One of the two could then sign the recovery that undid the other's `rotate`.

## Cause

`init` made an exception for two founders, who have no majority that outlasts a lost key.

## Fix

The exception is gone. A cluster that has such a threshold still runs, and `keel status` reports it.

## Cost

Two founders must both sign each order, or find a third.

## Tests

`a_new_threshold_must_be_a_majority_and_an_old_one_is_reported` in `cli/tests/cluster/kept_orders.rs`.
