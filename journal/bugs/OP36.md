# OP36: balancing gave seats to the new server of a site that `--except` named

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

The policy excepted a site, which then added a primary. That got a dead server's seat in every ring.

## Cause

The command turned a site's name into the ids of the servers that it had then.

## Fix

The list also gets an id that stands for the whole site, from a range that no server has. So the policy's format is unchanged. Only a policy that was signed under ruleset 2 reads it so. `drain` and `replace` of a site do the same.

## Cost

A policy from before must be signed again with its `--except`.

## Tests

`a_policy_that_excepts_a_site_excepts_its_later_servers` in `cli/tests/cluster/orders.rs`.
