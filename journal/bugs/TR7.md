# TR7: a backup of the only owner's key could not open a private project under its new name

**State:** fixed

## How it showed

A model found it, testing names. The only member restored a private project under a new name, and later logged in from her backup. Every command asked for a fingerprint that nobody could print, `accept --unchecked` too.

## Cause

`accept --unchecked` looked the name up as every command does, which refuses a renamed private project until it is accepted.

## Fix

It asks the catalog, and pins the name unless that means another project to the user. The refusal names that way out.

## Cost

None.

## Tests

`a_private_project_comes_back_with_its_keys_and_a_new_name_must_be_accepted` in `cli/tests/cluster/closed.rs`.
