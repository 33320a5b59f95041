# H9: a revoked user went on saving in a ring that `revoke` had missed

**State:** fixed

## How it showed

`revoke` was killed while one ring was down. A minute after that ring was back, `users` said "revoked", `status` said "all is well", and the user saved.
A removal from a group had the same gap, and so had a ring that was founded later (K7).

## Cause

Only the command took the catalog's record to the rings, and nothing compared them.

## Fix

The catalog logs each revocation and membership. Each ring keeps a watermark in that log, and its members import the pages that it lacks. `status` reports
a ring that is behind. Creating a project in a ring that was added later first brings that ring up to date. See [Changes that outlive their command](../changes-that-outlive-their-command.md).

## Cost

New sections of the state, a new request and two new queries. `status` makes a fresh read of each ring once the log has an entry, and waits up to 5 s for a ring that is behind. Not measured.

## Tests

In `cli/tests/cluster/propagation.rs`: `the_rings_come_to_agree_wherever_a_command_is_killed` and `a_ring_that_was_down_gets_every_change_and_until_then_nobody_says_that_it_has`.
The rules are in `execution/tests/execution/propagation.rs`. Planted bugs: `propagation-news-`, `propagation-status-`.
