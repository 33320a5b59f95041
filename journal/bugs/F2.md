# F2: the web site made a group an owner

**State:** fixed

## How it showed

An owner made `@lab` an owner on the People page, and removed herself. Nobody could manage the project afterwards.

## Cause

A ring cannot tell a group's key from a person's. The only check was in `keel share`, and looked for a typed `@`.

## Fix

`User::share`, which every program calls, refuses to make an owner of a key that the catalog knows as a group's. An owner can still hand her project to some other key that nobody holds.

## Cost

Making an owner takes a read of the catalog. Any copy will do for an enrolled user. For any other key the catalog needs its quorum. Not measured.

## Tests

`groups::no_program_makes_a_group_an_owner` in `cli/tests/cluster`. Planted: `group-becomes-an-owner`.
