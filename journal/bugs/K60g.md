# K60g: a client that has followed a voided recovery order reports a loss that did not happen

**State:** open

## How it showed

While the fix of [K60f](K60f.md) was attacked, in tests of the client alone. A recovery order was signed and then voided by a higher header. A second order, with the same members, recovered the ring and lost nothing. A process was handed the first.

- It read from the ring. Every later process with that floor reported a loss, although it knew the announcement. That lasts until the profile's `memory` is removed.
- It was given a floor from another process, which had followed the second order. It reported a loss, and does so until it reads the announcement.

By reading, the members also refuse its updates that name a version, until it reads the announcement.

The fix of K60f brought this in: without the test of lineages, both reads succeed. Rule F4 voids an order only after more than f faults and a site. No data is lost, and no read gives wrong bytes.

## Cause

A certificate names its epoch only by number. If two committees of one number share a quorum of keys, a process that knows one takes the other's certificates, and gives its floor the wrong lineage.
And a process that knows one order cannot tell whether a floor from the other was dropped, or its own epoch.

## Fix

None. Two were weighed, on paper only.

- Name a lineage by its members' keys alone. The two orders above would then have one name, but so would two recoveries of which the first had saved, and that loss would go unreported. Committees that differ in one member would still show this bug.
- Let every vote cover the lineage. That mends the first case, but changes every certificate and all that verifies one.

The fix of K60f stays, since a loss that nobody is told of is worse than a false report.

## Tests

In `client/tests/core/splits.rs`, `a_user_who_has_read_under_a_voided_order_is_told_of_no_loss` and `a_process_on_a_voided_order_reports_no_loss_for_a_floor_from_the_later_one` are expected to fail.
