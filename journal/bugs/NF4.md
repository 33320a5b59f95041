# NF4: `accept-loss` could lower its own user before her other changes

**State:** fixed

## How it showed

A model found it. An owner had removed a member and then handed the project over, and a recovery lost both.

## Cause

The notes were repeated in the order of their files.

## Fix

Her own rights come last, and the rest in the order in which she decided them.

## Cost

None.

## Tests

`accepting_a_loss_lowers_its_own_user_last_and_a_demoted_owner_only_passes_word_on`, in `cli/tests/cluster/lost_names/unconfirmed.rs`.
