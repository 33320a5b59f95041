# UP2: nobody could end a revoked user's turn

**State:** fixed

## How it showed

A model took the turn for 12 hours, and was revoked. Every site was told no until then. A holder also had to name exactly the same servers to end her turn.

## Cause

A turn ended only by its time, or by its holder's save.

## Fix

A turn lasts only while its holder is enrolled, and `--done` takes any of its servers. See [one level](../one-level.md).

## Tests

`upgrades::e12_a_turn_bars_every_other_until_it_ends`, and `check_who_holds_turns` in the cluster's `levels.rs`.
