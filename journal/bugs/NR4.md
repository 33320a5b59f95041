# NR4: `accept-loss` repeated no lowered right in a private project

**State:** fixed

## How it showed

A model found it. A restore lost an owner's demotion to a reader. After `accept-loss` and a confirmation, he deleted a file.

## Cause

A profile noted no right in a private project, since the keyring has the removals. But it does not tell a reader from a writer, and a restored entry lowered nobody.

## Fix

A profile notes each `share` there too. `accept-loss` puts back every entry that an owner has seen, and then lowers rights as in a plain project. An entry now counts as a decision (W8), or an old note would undo another owner's later `share`.

## Cost

The library now signs a change of one user's right in a private project with no entry, though never a removal. Every member's `accept-loss` reads the keyring. A `share` under ruleset 2 is not noted.

## Tests

`w24_a_private_projects_lost_demotions_are_repeated_and_its_lost_recovery_key_is_named` in `cli/tests/cluster/lost_names/unconfirmed.rs`, and `w8_no_earlier_decision_is_repeated_over_a_keyrings_entry` in `execution`.
