# KH9: a revoked user went on saving in a ring that `revoke` had missed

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

## A lost `group add`

A membership that the catalog's recovery had lost still held in the rings, where no list showed it. By rule W11, each ring now reads the catalog's log again after a recovery, and ends the memberships that are not in it.
That costs every ring a second reading of the log, until which `status` reports it as behind. As after any change of a group, `admin add` then waits for a new ring's servers. So at first a catalog with no group logged nothing, which [KH9a](KH9a.md) has mended.
The proof of a right through a group has one more lookup. A member whose entry comes on a later page than the recovery's lacks her right between the two pages.

The tests are `a_ring_that_is_level_with_a_recovered_catalog_has_no_member_whom_the_catalog_lacks` and `a_recovery_of_the_catalog_ends_no_membership_that_it_kept_and_brings_back_none_that_had_ended`
in `execution/tests/execution/groups.rs`. The planted bugs begin with `w11-`. A lost removal is [KH9a](KH9a.md).
