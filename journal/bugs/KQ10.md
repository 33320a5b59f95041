# KQ10: a private project could be shared with a group, by its key in hex

**State:** fixed

## How it showed

`share` with the key of the group `lab0` succeeded. Its members got a right, and no key.

## Cause

Only the form `@NAME` was refused, and only by the command.

## Fix

The library asks the catalog whether a new holder's key is a group's, so the web site refuses it too. A catalog that lies about that gains no project key, since nobody has a group's secret.

## Cost

Sharing a private project now always needs the catalog to answer. Removing a member does not.

## Tests

`a_private_project_is_not_shared_with_a_groups_key` in `cli/tests/cluster`. The planted bug is `private-shared-with-a-group`.
