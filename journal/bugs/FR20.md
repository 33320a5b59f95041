# FR20: `accept-loss` ended a right that the same profile had given back

**State:** fixed

## How it showed

A model found it, testing the fixes of recovery. An `unshare` and the `share` after it were both lost. Only the first was repeated.

## Cause

The fix of [OP48](OP48.md) left its note in place when the right was given back.

## Fix

`share` replaces the note, as in [FR19](FR19.md), and `group add` deletes it.

## Cost

None.

## Tests

`accepting_a_loss_follows_the_profiles_last_decisions_and_names_those_that_it_cannot` in `cli/tests/cluster/lost_layout.rs`.
