# UP3: `upgrade finish` acted on what it saw before its question

**State:** fixed

## How it showed

While `finish` waited for a yes, a model took a site back to the earlier build. The level rose all the same, and that server could not run.

## Cause

The command looked at the servers once, and never at the turn.

## Fix

It looks again once the order is signed, and refuses during a turn. See [one level](../one-level.md).

## Tests

`check_that_finish_looks_again` in the cluster's `levels.rs`.
