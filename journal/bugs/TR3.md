# TR3: with `project restore --as`, a name changed hands unnoticed

**State:** fixed

## How it showed

A model found it, testing names and restorations. Eve restored a project that Una had once created, under a name that Una had used for another. Una's next save went there, with no word.

## Cause

`User::bind` took the record's creator for the user who had chosen the name. A restored record keeps its creator, whoever restores it.

## Fix

Only a record that was never restored counts as its creator's act. `project create` refuses a restored project that the name does not mean to the user already. Reading a private project's keyring no longer pins a name that is bound to another project.

## Cost

A user who restores a project under a name that her other profile has bound to another must run `project forget` there.

## Tests

`having_created_a_project_is_no_consent_to_the_name_that_another_gives_it` in `cli/tests/cluster/names.rs`. Planted: `creator-consents-to-any-name`.
