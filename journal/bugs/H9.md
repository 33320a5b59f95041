# H9: a revoked user went on saving in a ring that `revoke` had missed

**State:** narrowed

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

## Attacked

**Broken, and mended.** After a recovery of the catalog had lost changes of a membership, `group remove` succeeded and the user stayed. Either the rings had seen a higher version of the record, or the catalog thought her removed
already and logged nothing. Now a decision from a later epoch counts whatever its version, and every request of a manager is logged. A ring stores the epoch with each membership.

A change that the catalog lost still holds in the rings that had applied it, until a manager decides on that user again, and `status` does not report it. That takes a recovery which says that saves may be lost.

By reading, anyone could also keep all members but the first from importing, by importing one entry a second. A member now waits its turn once for all that was in the log when it began to wait.

Tests: `a_change_of_membership_reaches_a_ring_that_has_applied_changes_which_the_catalog_lost`, the test after it, and `a_trickle_of_news_does_not_keep_a_member_from_its_turn`.
Planted: `propagation-lost-membership-`, `propagation-held-off-by-a-trickle`.

## Still open

A change of membership that the catalog's recovery lost still holds in the rings, and nothing reports it.
The test `a_ring_that_is_level_with_a_recovered_catalog_has_no_member_whom_the_catalog_lacks` in `execution/tests/execution/groups.rs` is marked as expected to fail.
