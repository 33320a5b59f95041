# RG10: `group end-devices NAME` could not be run again

**State:** fixed

## How it showed

A model found it with a ring down. The second run found nobody, or ended a namesake.

## Cause

A name was resolved only among those who were not revoked.

## Fix

For whatever lowers a right, `User::person_named` gives the name's holder, or else the one who had it. `end-devices` refuses a name that has had two holders, and prints both keys.

## Cost

The second holder of a name must be ended by key.

## Tests

`whatever_ends_a_person_by_name_can_be_run_again_and_spares_a_namesake`, in `cli/tests/cluster/people.rs`.
