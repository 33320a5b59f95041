# CO8: `project show` of a private project needed a quorum, even with `--max-stale`

**State:** fixed

## How it showed

A model, testing the core, found it. Three of four members were down, and the command exited with 5.

## Cause

The keyring and the members were always read fresh.

## Fix

They are read as recently as the command asks. Every change of rights still reads the keyring fresh.

## Cost

None.

## Tests

`folders::outages::a_private_project_is_shown_without_a_quorum_if_the_user_allows_that`.
