# KH9b: a ring that `rotate` had missed obeyed the retired administrators for good

**State:** fixed

## How it showed

In a test that kills the command at each of its steps. The catalog had published the new administrators, and the rings stayed under the old ones until someone ran `keel admin announce`. `keel status` did report it.

## Cause

Only the command took the change to the rings. The fix of [KH9](KH9.md) had left this one out.

## Fix

Each member compares its rings' appointments with the catalog's every second. After a few seconds, and in turns, the members end the epoch and announce the next (`follow_administrators` in `server/src/propagation.rs`).

## Cost

No message while the rings have the latest administrators.

## Tests

`every_ring_takes_new_administrators_wherever_their_command_is_killed_and_even_if_it_was_down` in `cli/tests/cluster/propagation.rs`. The planted bug is `appointment-left-to-its-command`.

Two more gaps in the tests were filled, and showed no bug: `no_ring_erases_a_project_wherever_its_removal_is_killed_while_another_ring_is_down`, and in `sim/tests/keys.rs`
`no_fence_reservation_or_recovery_outlasts_its_administrators_even_if_its_signer_stays`.
