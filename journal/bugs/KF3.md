# KF3: the balancer's memory outgrew a value of the Merkle map, and crashed the catalog's members

**State:** fixed

## How it showed

With 48 rings among long names and `--at-once 40`, the catalog's leader panicked with "the rules bound sizes" while it executed an honest report.
So did each next leader. Every ring with seats on those servers stopped, and the policy could not be paused.

## Cause

A value of the map has at most 65,535 bytes, and the whole `Balancer` was one value, which grows with the rings, the primaries and the open decisions.
Two other values had no bound: a project's takeovers (past 910) and a user's groups (past 1,598).

## Fix

Every note, and those two lists, are stored in pieces of 32 KiB (`proof/src/state/long_values.rs`). Every other value comes from one request, which is smaller than a value may be.
Refusing a step that does not fit was the other choice, but it would have left a large cluster without repairs.

## Cost

One more lookup when a note is written; not measured. A value under 32 KiB has the same bytes and the same proof as before.

## Tests

- `execution/tests/execution/balancing.rs`: `the_balancer_remembers_more_than_one_value_of_the_map_can_hold`, with the planted bug `note-in-one-value`.
- `execution/tests/execution/takeovers.rs`: `a_project_notes_more_takeovers_than_one_value_of_the_map_can_hold`.
- `proof/src/state/rights.rs`: `a_user_may_be_in_more_groups_than_one_value_of_the_map_can_hold`.

## Attacked

By reading every write to the map: the timeline has at most 32 spans and is a note, a logged change is held to 62 KiB, a keyring's entry to 48 KiB, and vouchers to one for each member. Reservations are not in the map. Nothing broke.
