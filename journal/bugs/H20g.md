# H20g: a division by figures that are out of date lets a project exceed its limit

**State:** narrowed

## How it showed

By reading, and then in a test of the rules. A quota of 50 bytes was divided equally between two empty rings. Before that arrived, one of them saved 50 bytes under the old quota. The other then saved 25.

## Cause

Whoever sets a limit divides it by the ledgers that she has just read. A ring may have grown since.
A ring that holds more than its new share cannot take that from the others. The excess lasted until somebody set the limit again, and every change of another setting took the same risk.

## Fix

Rule W14. The command reads the ledgers again once every ring has the limit, and divides it again until no ring is over its share, or no ring has room. Only a command that names a limit divides it.

Saves that are made before the command ends can still exceed the limit. No ring can know of another's excess without waiting for it. So to stop those, every ring would have to stop growing and report before any room is given out,
and a project would take no saves while one of its rings is down. That was not tried. A project that is over its limit, or looks so, was [H20h](H20h.md).

## Cost

One more read of the ledgers for a cap. Dividing a cap again needs the administrators' signatures again. After 16 divisions the command ends with an error, and says to run it again.

## Tests

In `cli/tests/cluster/settings.rs`: `a_save_at_any_step_of_setting_a_quota_leaves_no_room_beyond_it`, `a_cap_that_was_divided_by_old_figures_is_divided_again` and `a_change_of_another_setting_leaves_the_shares_of_a_quota_alone`.
The planted bugs begin with `w14-`. `a_ring_that_grows_while_a_quota_is_divided_leaves_the_project_within_it` in `execution/tests/execution/room.rs` is expected to fail.
