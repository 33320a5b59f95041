# KF2: the web site made a group an owner

**State:** fixed

## How it showed

An owner made `@lab` an owner on the People page, and removed herself. Nobody could manage the project afterwards.

## Cause

A ring cannot tell a group's key from a person's. The only check was in `keel share`, and looked for a typed `@`.

## Fix

`User::share`, which every program calls, refuses to make an owner of a key that the catalog knows as a group's. An owner can still hand her project to some other key that nobody holds.

## Cost

Making an owner takes a read of the catalog. For a key that is not enrolled, that waits up to 2 s for the catalog's quorum. Not measured.

## Tests

`groups::no_program_makes_a_group_an_owner` in `cli/tests/cluster`. Planted: `group-becomes-an-owner`.

## Attacked

The fix broke P37: with no quorum in the catalog, nobody could make an owner of a key that is not enrolled, in any ring. Now a copy with the user's floor will do after 2 s. That has every group that the user has made or named. A newer group's key, typed in hex, then passes like any other key that nobody holds. The lookups are also made a few at a time.
Test: `groups::a_person_but_no_group_is_made_an_owner_while_the_catalog_has_no_quorum`.
