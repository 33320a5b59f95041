# FN4: `project create` calls one's own restored project another's

**State:** fixed

## How it showed

A model found it, testing the fix of [TR3](TR3.md). From a profile that had never used the name, `project create` of the user's own restored project exited with 4.

## Cause

A name that meant nothing yet was treated as one that meant another project.

## Fix

Such a name is accepted if the user created the project under that very name.

## Cost

None.

## Tests

`cli/cluster/names::a_profile_that_has_not_used_the_name_creates_its_own_restored_project_again`. Planted: `own-restored-project-is-anothers`.
