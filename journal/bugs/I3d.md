# I3d: `set-owner` failed because an earlier, killed run had just applied

**State:** fixed

## How it showed

On a starved machine, `no_mix_of_commands_kills_splits_and_moves_breaks_a_promise` saw `keel admin set-owner` exit with 4: "it no longer applies to the ring's present state".

## Cause

Since the fix of [I3](I3.md), a ring refuses an order that was planned before the project's last takeover. By reading, a killed run's request was still on its way, and applied after the next run had planned its order.

## Fix

The command plans a new order, up to four in all, which is what its error told the operator to do. The refused order stays dead.

## Cost

3 s for each refusal. With a threshold above one, the administrators are asked to sign again.

## Tests

`a_takeover_that_another_overtakes_is_ordered_again` in `cli/tests/cluster/lost_keys.rs`, which catches the planted bug `overtaken-takeover-fails`.
